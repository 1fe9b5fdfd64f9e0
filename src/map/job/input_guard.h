#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <string>
#include <vector>

#include "output/cleanup_process.h"
#include "storage/job_storage.h"

namespace flockfork {

// A wrapper script can delete the input if it continues before the commit, or if its program has
// no fork point. If the job then fails, this restores the input, since the output is discarded.
// Thread-safe.
class InputGuard {
 public:
  // Call it before the program starts. It opens no file, so a FUSE server can still drop one. Does
  // nothing if the job may need the descriptors.
  void RetainPaths(const std::vector<std::string>& lane_paths);
  // Replaces the descriptors of those files that are still in place. `storage` must outlive their
  // release.
  void RetainFiles(const std::vector<std::string>& lane_paths, JobStorage& storage);
  // Has the cleanup process restore the retained files if this process ends before their release.
  void ScheduleRestoration();

  void ReleaseFiles();
  // Call it once. The other methods do nothing afterwards.
  void RestoreFiles();

 private:
  struct RetainedFile {
    int fd = -1;
    UniqueFd owned_fd;  // Unless JobStorage has `fd`.
    ContentVersion version;
  };

  // `storage` is null for RetainPaths.
  void RetainLanes(const std::vector<std::string>& lane_paths, JobStorage* storage);

  absl::Mutex mutex_;
  std::map<std::string, RetainedFile> files_by_path_ ABSL_GUARDED_BY(mutex_);
  bool is_scheduled_ ABSL_GUARDED_BY(mutex_) = false;
  bool has_restored_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
