// Gives a file that is written under a temporary name the effect of a shell's `> path`.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

// Returns the canonical path that open(2) with O_CREAT would write, which need not exist. A link
// for which IsDescriptorLink is true is not followed.
absl::StatusOr<std::filesystem::path> ResolveOutputPath(const std::filesystem::path& path);

// Returns a random name for a temporary file or directory.
std::string GenerateHiddenName();

inline constexpr char kTemporaryNamePrefix[] = ".flockfork-map-";

// Makes `tag` follow that prefix in this process's temporary names. Not thread-safe.
void SetTemporaryNameTag(const std::string& tag);

// Returns whether the canonical `path` has the form /proc/PID/fd/N.
bool IsDescriptorLink(const std::filesystem::path& path);

// Returns whether both paths name one regular file or FIFO, which need not exist yet.
bool IsSameFile(const std::filesystem::path& path, const std::filesystem::path& other_path);

// Returns the paths at which htslib or htsjdk would look for an index of `path`.
std::vector<std::string> ListIndexPaths(const std::filesystem::path& path);

// Gives `target_fd` the extended attributes of `source_fd`, and its `mode`.
bool CopyPermissions(int source_fd, mode_t mode, int target_fd);

// Gives `target_fd` the owner, mode and extended attributes of the existing file `path`. Fails if
// `path` is not writable, or if a rename over it would change more than its contents.
absl::Status CopyMetadata(const std::filesystem::path& path, int target_fd);

// Like mkdir(2) with mode 0700, which no umask reduces. Sets errno on failure.
bool CreatePrivateDirectory(const std::string& path);
// Adds the owner's permissions that the umask has removed from the new directory `path`.
void GrantOwnerAccess(const std::string& path);

// Sets errno on failure. Async-signal-safe.
bool SynchronizeDirectory(const std::string& path);

// Durably renames `temporary_path` to `path`, and deletes `index_paths` just before. Once the first
// entry has changed, the death of the calling process does not stop the replacement. Until the
// rename, the indexes beside `path` are in `backup_directory`, unless that is empty.
absl::Status ReplaceFile(const std::filesystem::path& temporary_path,
                         const std::filesystem::path& path,
                         const std::vector<std::string>& index_paths,
                         const std::filesystem::path& backup_directory = {});

// Returns the entries of `directory`, or none if that is absent.
std::vector<std::filesystem::path> ListEntries(const std::filesystem::path& directory,
                                               std::error_code& error);

// Durably moves the entries of `directory` to its parent, and deletes it. Can be repeated, also
// concurrently.
absl::Status MoveEntriesToParent(const std::filesystem::path& directory);

// Returns a text that changes when the file at `path` is replaced or written. It is empty if there
// is none.
std::string ReadPathVersion(const std::filesystem::path& path);

// Like statx(2) without following a link, but past the caches of a network file system's client.
// Returns NotFound if `path` is absent.
absl::StatusOr<struct statx> ReadCurrentStatus(const std::filesystem::path& path);

}  // namespace flockfork
