// The daemon's end of base/task_protocol.h. Nothing that a guest sends is trusted.
#pragma once

#include <functional>
#include <memory>

#include "cluster/resources/call_cpu_charge.h"
#include "daemon/guest_connection.h"

namespace flockfork {

class CloneAttempt;
class TaskQueue;
class TaskWorker;

// Each serves calls on the calling thread, until the guest closes `connection` or violates the
// protocol.
void ServeConsumerSession(GuestConnection& connection, std::weak_ptr<TaskQueue> queue);
// The outcome of a task counts only if `verify_clone` succeeds after it has arrived. `child_id`
// names a task child, or is 0 for the clone itself.
void ServeCloneSession(GuestConnection& connection, TaskWorker& worker,
                       std::function<absl::Status()> verify_clone,
                       std::weak_ptr<CloneCgroup> cgroup, std::weak_ptr<CloneAttempt> attempt,
                       pid_t child_id);

}  // namespace flockfork
