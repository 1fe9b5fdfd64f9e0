#pragma once

#include <poll.h>

#include <atomic>
#include <cerrno>

#include "guest/cluster_handle.h"
#include "guest/last_error.h"

namespace flockfork::guest {

// Admits one ff_fork call at a time, because each stops all other threads. The forking thread holds
// the lock in the parent and in the clones alike.
class ForkLock {
 public:
  ForkLock() = default;
  ForkLock(const ForkLock&) = delete;
  ForkLock& operator=(const ForkLock&) = delete;
  ~ForkLock() {
    if (is_held_) is_locked = false;
  }

  // A fork(2) child lacks the threads that use the lock.
  static void ResetInChild() {
    is_locked = false;
    suspended_count = 0;
  }

  int Acquire(Deadline deadline, bool copies_all_threads) {
    const uint32_t clone_depth = GetCloneDepth();
    while (!TryLock(copies_all_threads)) {
      if (deadline.HasExpired()) {
        return SetLastError(-ETIMEDOUT, "ff_fork: timed out behind another thread's ff_fork");
      }
      poll(nullptr, 0, /*timeout=*/1);
    }
    if (GetCloneDepth() == clone_depth) return 0;
    return SetLastError(-ECANCELED, "ff_fork: another thread's ff_fork cloned this call");
  }

  // While this call waits for hosts, admits the calls whose clones will lack its thread.
  void Suspend() {
    if (!std::exchange(is_held_, false)) return;
    ++suspended_count;
    is_locked = false;
  }

  void Resume() {
    if (is_held_) return;
    Acquire(Deadline(), /*copies_all_threads=*/false);
    --suspended_count;
  }

 private:
  bool TryLock(bool copies_all_threads) {
    if (is_locked.exchange(true)) return false;
    is_held_ = !copies_all_threads || suspended_count == 0;
    is_locked = is_held_;
    return is_held_;
  }

  static inline std::atomic<bool> is_locked = false;
  static inline std::atomic<int> suspended_count = 0;
  const CancellationGuard cancellation_guard_;
  bool is_held_ = false;
};

}  // namespace flockfork::guest
