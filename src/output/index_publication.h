// Keeps a file's index consistent with it while other jobs replace the same file. No lock would
// survive the pause of a host, so each change of an index is followed by a check of the output.
#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "base/status.h"

namespace flockfork {

// The output that a job has renamed to `path`.
struct PublishedOutput {
  std::filesystem::path path;
  struct statx status;
};

// Call it directly after the rename of a file that had `staged_status`.
PublishedOutput InspectRenamedOutput(const std::filesystem::path& path,
                                     const struct statx& staged_status);

// Durably renames `staged_path` to `index_path`, or deletes it if `output` has been replaced.
absl::Status PublishIndexFile(const std::filesystem::path& staged_path,
                              const std::filesystem::path& index_path,
                              const PublishedOutput& output);

// Deletes `index_path` if it is older than the rename of `output`, which has not been replaced.
absl::Status RemoveEarlierIndex(const std::filesystem::path& index_path,
                                const PublishedOutput& output);

}  // namespace flockfork
