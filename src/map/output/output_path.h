// Gives a file that is written under a temporary name the effect of a shell's `> path`.
#pragma once

#include <filesystem>

#include "base/status.h"

namespace flockfork {

// Returns the canonical path that open(2) with O_CREAT would write, which need not exist. A link
// for which IsDescriptorLink is true is not followed.
absl::StatusOr<std::filesystem::path> ResolveOutputPath(const std::filesystem::path& path);

// Returns whether the canonical `path` has the form /proc/PID/fd/N.
bool IsDescriptorLink(const std::filesystem::path& path);

// Returns whether both paths name one regular file, which need not exist yet.
bool IsSameFile(const std::filesystem::path& path, const std::filesystem::path& other_path);

// Deletes the files that htslib or htsjdk would use as an index of `path`.
absl::Status DeleteIndexFiles(const std::filesystem::path& path);

// Durably moves the contents of `temporary_path`, which is open as `fd` for reading and writing, to
// `path`. An existing file keeps its owner, mode, extended attributes and hard links. If a rename
// cannot preserve them, the contents are copied, which is not atomic.
absl::Status ReplaceFile(int fd, const std::filesystem::path& temporary_path,
                         const std::filesystem::path& path);

}  // namespace flockfork
