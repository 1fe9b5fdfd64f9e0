#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/status.h>
#include <absl/synchronization/mutex.h>
#include <sys/types.h>

#include <functional>
#include <memory>

namespace flockfork {

// Whether the thread has ended, or will before it runs further instructions of its program.
bool IsThreadKilled(pid_t tid);
// Whether the thread, which waits for the reply to a FUSE request, has made it in getdents(2).
bool IsThreadListingDirectory(pid_t tid);

// The PID namespaces whose processes use one view. Thread-safe.
class ViewUsers {
 public:
  // Must have killed the namespace when it returns.
  using FailureHandler = std::function<void(const absl::Status&)>;

  // `on_failure` can run until the result is destroyed, which must precede this object's end.
  std::shared_ptr<void> AddUser(ino_t pid_namespace, FailureHandler on_failure);
  // Has no effect if the thread `tid` belongs to none of them.
  void FailUser(pid_t tid, const absl::Status& error);

 private:
  absl::Mutex mutex_;
  absl::flat_hash_map<ino_t, FailureHandler> handlers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
