#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <string>
#include <vector>

#include "output/cleanup_process.h"
#include "storage/job_storage.h"

namespace flockfork {

// A wrapper script continues before the commit, and can delete the input. If the job then fails,
// this restores the input, since the output is discarded. Thread-safe.
class InputGuard {
 public:
  // Call it before the script continues. If this process ends before one of the calls below, the
  // cleanup process restores the files. `storage` must outlive those calls.
  void RetainFiles(const std::vector<std::string>& lane_paths, JobStorage& storage);
  // After either of these, RetainFiles does nothing.
  void RestoreFiles() { FinishFiles(/*should_restore=*/true); }
  void ReleaseFiles() { FinishFiles(/*should_restore=*/false); }

 private:
  struct RetainedFile {
    int fd = -1;
    UniqueFd owned_fd;  // For a lane such as /dev/stdin, of which JobStorage has no descriptor.
    ContentVersion version;
  };

  void FinishFiles(bool should_restore);

  absl::Mutex mutex_;
  std::map<std::string, RetainedFile> files_by_path_ ABSL_GUARDED_BY(mutex_);
  bool is_finished_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
