// Keeps a file's index consistent with it while other jobs replace the same file. No lock would
// survive the pause of a host, so each change of an index is followed by a check of the output.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <string>

#include "base/status.h"

namespace flockfork {

// The output that a job has renamed to `path`.
struct PublishedOutput {
  std::filesystem::path path;
  struct statx status;
};

// Returns whether `directory` can be on the mount of an object store, where a rename copies the
// file, which keeps only its size.
bool MayRenameCopyFiles(const std::filesystem::path& directory);

// Call it directly after the rename of a file that had `staged_status`.
PublishedOutput InspectRenamedOutput(const std::filesystem::path& path,
                                     const struct statx& staged_status, bool may_be_copy);

// Durably renames `staged_path` to `index_path`, or deletes it if `output` has been replaced.
absl::Status PublishIndexFile(const std::filesystem::path& staged_path,
                              const std::filesystem::path& index_path,
                              const PublishedOutput& output);

// Returns a text that identifies the file with `status`, also after its rename.
std::string FormatIndexVersion(const struct statx& status);

// Deletes `index_path` if it has `version`.
absl::Status WithdrawIndex(const std::filesystem::path& index_path, const std::string& version);

// Deletes `index_path` if it is older than the rename of `output`, which has not been replaced.
absl::Status RemoveEarlierIndex(const std::filesystem::path& index_path,
                                const PublishedOutput& output);

}  // namespace flockfork
