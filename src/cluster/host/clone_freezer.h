#pragma once

#include <absl/synchronization/mutex.h>

#include <vector>

#include "base/unique_fd.h"
#include "cluster/host/fork_allocation.h"
#include "cluster/host/task_process.h"

namespace flockfork {

// Stops the task processes of one attempt with SIGSTOP, and meanwhile returns its cores to the
// host. The clone's first process continues, so that none of its timeouts expires. Thread-safe.
class CloneFreezer {
 public:
  explicit CloneFreezer(const TaskProcessSet& processes) : processes_(processes) {}

  // `allocation` must stay valid until DetachAllocation.
  void AttachAllocation(ForkAllocation& allocation);
  // Returns a mutation that removes this freezer's part from the allocation.
  std::function<void(ForkUsage&)> DetachAllocation();

  // Returns false, and changes nothing, if no task process runs or the host cannot keep
  // `private_bytes` allocated.
  bool TryFreeze(uint64_t private_bytes);
  // Stops the processes that have started since. Only while the clone is frozen.
  void StopNewProcesses();
  // Whether the host has the cores for TryThaw.
  bool CanThaw();
  bool TryThaw();

 private:
  struct StoppedProcess {
    pid_t pid = 0;
    UniqueFd pidfd;
  };

  void StopProcesses() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::function<void(ForkUsage&)> MakeThawMutation() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const TaskProcessSet& processes_;
  absl::Mutex mutex_;
  ForkAllocation* allocation_ ABSL_GUARDED_BY(mutex_) = nullptr;
  bool is_frozen_ ABSL_GUARDED_BY(mutex_) = false;
  uint64_t unstated_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<StoppedProcess> stopped_processes_ ABSL_GUARDED_BY(mutex_);  // Parents first.
};

}  // namespace flockfork
