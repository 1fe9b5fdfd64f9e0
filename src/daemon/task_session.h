// The daemon's end of base/task_protocol.h. Nothing that a guest sends is trusted.
#pragma once

#include <memory>

#include "daemon/guest_connection.h"

namespace flockfork {

class TaskQueue;
class TaskWorker;

// Each serves calls on the calling thread, until the guest closes `connection` or violates the
// protocol.
void ServeConsumerSession(GuestConnection& connection, std::weak_ptr<TaskQueue> queue);
void ServeCloneSession(GuestConnection& connection, TaskWorker& worker);

}  // namespace flockfork
