// The daemon's end of base/task_protocol.h. Nothing that a guest sends is trusted.
#pragma once

#include <functional>
#include <memory>

#include "cluster/resources/call_cpu_charge.h"
#include "daemon/guest_connection.h"

namespace flockfork {

class TaskQueue;
class TaskWorker;

// Each serves calls on the calling thread, until the guest closes `connection` or violates the
// protocol.
void ServeConsumerSession(GuestConnection& connection, std::weak_ptr<TaskQueue> queue);
// The outcome of a task counts only if `verify_clone` succeeds after it has arrived.
void ServeCloneSession(GuestConnection& connection, TaskWorker& worker,
                       std::function<absl::Status()> verify_clone,
                       std::weak_ptr<CloneCgroup> cgroup);

}  // namespace flockfork
