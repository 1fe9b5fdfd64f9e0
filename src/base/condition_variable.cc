#include "base/condition_variable.h"

#include <absl/time/time.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace flockfork {

void ConditionVariable::WaitForNotification(absl::Mutex& mutex, TimePoint deadline,
                                            const std::stop_token& stop_token) {
  ++waiter_count_;
  // Read under `mutex`, so the kernel refuses to wait after any later notification.
  const uint32_t notification_count = notification_count_;
  const std::stop_callback on_stop(stop_token, [this] { NotifyAll(); });
  const timespec end_time = absl::ToTimespec(absl::FromChrono(deadline.time_since_epoch()));
  mutex.Unlock();
  syscall(SYS_futex, &notification_count_, FUTEX_WAIT_BITSET_PRIVATE, notification_count,
          deadline == TimePoint::max() ? nullptr : &end_time, nullptr, FUTEX_BITSET_MATCH_ANY);
  --waiter_count_;
  mutex.Lock();
}

void ConditionVariable::WakeThreads(int max_thread_count) {
  if (waiter_count_ == 0) return;
  ++notification_count_;
  syscall(SYS_futex, &notification_count_, FUTEX_WAKE_PRIVATE, max_thread_count);
}

}  // namespace flockfork
