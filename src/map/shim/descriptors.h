// Inspection of the calling process's file descriptors.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/pipe.h"
#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

struct FileId {
  uint64_t device = 0;
  uint64_t inode = 0;

  bool operator==(const FileId&) const = default;
};

// Returns std::nullopt if `fd` is not open.
std::optional<FileId> GetFileId(int fd);

// Returns the path of `fd`, or a text such as "pipe:[123]".
std::string GetDescriptorTarget(int fd);

// Keeps symbolic links, so that pointing one at another index counts as a change. Returns an empty
// string for a file that has no path or that the kernel generates, and `path` itself if it is
// relative to a deleted working directory.
std::string GetAbsolutePath(int directory_fd, const std::string& path);

// The list may include descriptors that have been closed since.
absl::StatusOr<std::vector<int>> ListDescriptors();

// Opens /dev/null for reading, with FD_CLOEXEC.
absl::StatusOr<UniqueFd> OpenNullDevice();

// Like dup2, but keeps the FD_CLOEXEC flag of `target_fd`.
absl::Status ReplaceDescriptor(int target_fd, int source_fd);

}  // namespace flockfork
