#pragma once

#include <absl/synchronization/mutex.h>

#include <filesystem>
#include <set>

#include "base/unique_fd.h"
#include "output/file_identity.h"
#include "protocol/map/task_output.h"

namespace flockfork {

inline constexpr char kCollectionStagingName[] = ".flockfork-map-files";

// The directory of --collect-directory. Files are written into a hidden subdirectory, from which
// the job's commit moves them. Thread-safe after CreateDirectory; without it, nothing has an
// effect.
class CollectionDirectory {
 public:
  // `path` must be absent or an empty directory.
  absl::Status CreateDirectory(const std::filesystem::path& path);

  absl::Status WriteFile(uint64_t task_index, const TaskFile& file);

  // Is empty without CreateDirectory.
  const std::filesystem::path& GetStagingPath() const { return staging_path_; }

  // Deletes the files, so that all tasks can write theirs again.
  absl::Status ClearFiles();

  // Returns the durable subdirectory for MoveEntriesToParent, or an empty path.
  absl::StatusOr<std::filesystem::path> StageFiles();

  // Restores the state before CreateDirectory. The caller of StageFiles deletes its result first.
  void DiscardFiles();

 private:
  std::filesystem::path path_;
  std::filesystem::path staging_path_;
  UniqueFd staging_fd_;  // After the pool has ended this job, a later one can have that path.
  FileIdentity staging_identity_;
  bool is_new_ = false;
  absl::Mutex mutex_;
  std::set<std::string> task_directory_names_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
