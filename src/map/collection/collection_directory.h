#pragma once

#include <absl/synchronization/mutex.h>

#include <filesystem>
#include <set>

#include "protocol/map/task_output.h"

namespace flockfork {

// The directory of --collect-directory. Files are written into a hidden subdirectory, and get their
// real paths in CommitFiles. Thread-safe after CreateDirectory; without it, nothing has an effect.
class CollectionDirectory {
 public:
  // `path` must be absent or an empty directory.
  absl::Status CreateDirectory(const std::filesystem::path& path);

  absl::Status WriteFile(uint64_t task_index, const TaskFile& file);

  // Returns once all files are durable under their real paths.
  absl::Status CommitFiles();

  // Restores the state before CreateDirectory, also after CommitFiles.
  void DiscardFiles();

 private:
  std::filesystem::path path_;
  std::filesystem::path staging_path_;
  bool is_new_ = false;
  absl::Mutex mutex_;
  std::set<std::string> task_directory_names_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
