#include "worker/upload_guard.h"

#include <absl/synchronization/mutex.h>

#include <cerrno>
#include <thread>

#include "base/time.h"
#include "storage/destination.h"

namespace flockfork {
namespace {

// The daemon ends the worker 2 s after it has declared the submitting host lost.
constexpr Duration kCheckInterval = 200ms;
constexpr uint64_t kUnusedTaskId = UINT64_MAX;

class UploadGuard {
 public:
  explicit UploadGuard(ff_cluster* cluster) {
    std::thread(&UploadGuard::AbortAfterHostLoss, this, cluster).detach();
  }

  void SetJob(const proto::JobSettings& job) {
    const absl::MutexLock lock(&mutex_);
    job_ = job;
  }

 private:
  void AbortAfterHostLoss(ff_cluster* cluster) {
    while (ff_wait_task_redundant(cluster, kUnusedTaskId, /*timeout_ms=*/0) != -EHOSTDOWN) {
      std::this_thread::sleep_for(kCheckInterval);
    }
    const absl::MutexLock lock(&mutex_);
    AbortDestination(job_.attached_upload(), {job_.credentials()}).IgnoreError();
  }

  absl::Mutex mutex_;
  proto::JobSettings job_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

void GuardUpload(ff_cluster* cluster, const proto::JobSettings& job) {
  if (!job.has_attached_upload()) return;
  static auto* const guard = new UploadGuard(cluster);
  guard->SetJob(job);
}

}  // namespace flockfork
