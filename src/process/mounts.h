// Paths and mounts, for capturing and rebuilding a mount namespace.
#pragma once

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>

#include <string>
#include <vector>

#include "base/status.h"
#include "base/unique_fd.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

inline constexpr uint64_t kMountRestrictions = MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOSUID |
                                               MOUNT_ATTR_NODEV | MOUNT_ATTR_NOEXEC |
                                               MOUNT_ATTR_NOSYMFOLLOW;

// Whether `path` is `directory` or below it. Both are absolute and normal.
bool IsWithin(absl::string_view path, absl::string_view directory);
// Replaces the prefix `old_directory` of `path`, which is within it.
std::string RebasePath(absl::string_view path, absl::string_view old_directory,
                       absl::string_view new_directory);

// Whether `path` belongs to the running kernel and its services, and so to each host by itself.
bool IsSystemPath(absl::string_view path);
// The exceptions, which hold users' files.
bool IsDataPathInSystemDirectory(absl::string_view path);

// Opens `path` below `root_fd`, and fails at a symbolic link. With O_PATH and O_NOFOLLOW, the last
// component may be one.
absl::StatusOr<UniqueFd> OpenWithoutLinks(int root_fd, const std::string& path,
                                          uint64_t flags = O_PATH);

// Returns an empty string unless the O_PATH descriptor `fd` is a symbolic link.
std::string ReadLinkTarget(int fd);
// Returns at most `max_count` names, without "." and "..". `directory_fd` may have O_PATH.
absl::StatusOr<std::vector<std::string>> ListDirectory(int directory_fd, size_t max_count);

const std::string& GetBootId();

// With `is_local`, the result has this machine's boot ID, and its inode field includes the birth
// time, because file systems reuse inode numbers.
absl::StatusOr<proto::InodeIdentity> GetInodeIdentity(int fd, bool is_local);

// Attaches a detached mount at `path`, which is relative to `directory_fd`.
absl::Status MoveMount(int mount_fd, int directory_fd, const char* path = "");

// Returns the root of a new mount without a path, which the kernel frees with its last descriptor.
// `context_fd` comes from fsopen(2), and an option is "KEY=VALUE" or "FLAG".
absl::StatusOr<UniqueFd> CreateDetachedMount(int context_fd,
                                             const std::vector<std::string>& options,
                                             uint64_t attributes);
absl::StatusOr<UniqueFd> CreateDetachedMount(const std::string& file_system_type,
                                             const std::vector<std::string>& options = {},
                                             uint64_t attributes = MOUNT_ATTR_NOSUID |
                                                                   MOUNT_ATTR_NODEV);

}  // namespace flockfork
