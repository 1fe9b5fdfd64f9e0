// Gives a file that is written under a temporary name the effect of a shell's `> path`.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

// Returns the canonical path that open(2) with O_CREAT would write, which need not exist. A link
// for which IsDescriptorLink is true is not followed.
absl::StatusOr<std::filesystem::path> ResolveOutputPath(const std::filesystem::path& path);

// Returns whether the canonical `path` has the form /proc/PID/fd/N.
bool IsDescriptorLink(const std::filesystem::path& path);

// Returns whether both paths name one regular file or FIFO, which need not exist yet.
bool IsSameFile(const std::filesystem::path& path, const std::filesystem::path& other_path);

// Returns the paths at which htslib or htsjdk would look for an index of `path`.
std::vector<std::string> ListIndexPaths(const std::filesystem::path& path);

// Durably moves the contents of `temporary_path`, which is open as `fd` for reading and writing, to
// `path`, and deletes `index_paths` just before. An existing file keeps its owner, mode, extended
// attributes and hard links. If a rename cannot preserve them, the contents are copied. Until that
// copy is durable, they have a further name, which is printed to standard error. Once
// the first entry has changed, the death of the calling process does not stop the replacement.
absl::Status ReplaceFile(int fd, const std::filesystem::path& temporary_path,
                         const std::filesystem::path& path,
                         const std::vector<std::string>& index_paths);

}  // namespace flockfork
