#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "process/tracee.h"

namespace flockfork {

// Waits for the ptrace stops of a clone under restore. Tracee::WaitForStop polls, which costs more
// CPU time than the restore itself. These functions block instead, so they have no deadline: kill
// the clone to end them. They fail once a tracee has exited.
//
// Use it on the tracer's thread, which must have no children and no other tracees.
class StopWaiter {
 public:
  explicit StopWaiter(Tracee leader) : leader_tid_(leader.GetTid()) {}

  // Returns the wait(2) status of the next stop of `thread`.
  absl::StatusOr<int> WaitForStop(Tracee thread);

  // Returns the next `count` tracees that clone(2) has attached, in any order, once they have
  // stopped. All other tracees must be stopped, and WaitForStop must have returned for each.
  absl::StatusOr<std::vector<Tracee>> WaitForNewTracees(size_t count);

 private:
  // `tid` is -1 for any tracee.
  absl::Status ReceiveStop(pid_t tid);

  pid_t leader_tid_;
  absl::flat_hash_map<pid_t, int> statuses_by_tid_;  // Received, and not yet returned.
};

}  // namespace flockfork
