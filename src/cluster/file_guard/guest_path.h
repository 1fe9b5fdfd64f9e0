#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <filesystem>

#include "base/unique_fd.h"
#include "process/file_credentials.h"

namespace flockfork {

// Returns the absolute `path` without ".", ".." and symbolic links, as the thread `tid` would
// resolve it. Reads links with that thread's credentials, and opens no file. A component that
// is missing or inaccessible stays as it is, and so does a link in /proc to a file without a name.
absl::StatusOr<std::filesystem::path> ResolveGuestPath(pid_t tid, const std::filesystem::path& path,
                                                       bool follows_last_link);

// Returns whether the thread `tid` finds an entry at `path`, a result of ResolveGuestPath.
absl::StatusOr<bool> HasGuestEntry(pid_t tid, const std::filesystem::path& path);

struct GuestDirectory {
  UniqueFd fd;  // Has O_PATH.
  proto::Credentials credentials;
};

// Opens `path`, a result of ResolveGuestPath, with the credentials of the thread `tid`.
absl::StatusOr<GuestDirectory> OpenGuestDirectory(pid_t tid, const std::filesystem::path& path);

}  // namespace flockfork
