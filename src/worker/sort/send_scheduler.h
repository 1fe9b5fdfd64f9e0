#pragma once

#include <absl/synchronization/mutex.h>

#include <functional>
#include <list>
#include <set>

#include "base/time.h"

namespace flockfork {

// Runs the transfers to other clones in turn, on a number of threads that does not depend on the
// clone count. ff_send_message blocks for as long as its destination hangs, so a destination
// occupies at most one thread, and a thread is added whenever no send returns for `stall_timeout`.
// Thread-safe. Must never be destroyed.
class SendScheduler {
 public:
  static constexpr size_t kMaxThreadCount = 8;

  // Sends one message, and returns whether it has another.
  using Transfer = std::function<bool()>;

  explicit SendScheduler(Duration stall_timeout = 250ms) : stall_timeout_(stall_timeout) {}

  // An urgent transfer precedes those that wait.
  void AddTransfer(uint32_t clone_id, bool is_urgent, Transfer transfer);

 private:
  struct Entry {
    uint32_t clone_id = 0;
    Transfer transfer;
  };

  std::list<Entry>::iterator FindRunnableEntry() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void StartSender() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunTransfers();
  void WatchSenders();

  const Duration stall_timeout_;
  absl::Mutex mutex_;
  std::list<Entry> entries_ ABSL_GUARDED_BY(mutex_);
  std::set<uint32_t> busy_clone_ids_ ABSL_GUARDED_BY(mutex_);
  size_t thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t send_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool has_watcher_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
