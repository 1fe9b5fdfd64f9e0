// The guest calls that manage a standalone task queue. Each returns only an error that has yet to
// be sent.
#pragma once

#include "daemon/guest_call.h"
#include "store/fork_store.h"
#include "tasks/task_service.h"

namespace flockfork {

absl::Status ServeOpenTaskQueue(const GuestCall& call, TaskService& tasks);
absl::Status ServeCloseTaskQueue(const GuestCall& call, TaskService& tasks);
absl::Status ServeAttachFork(const GuestCall& call, TaskService& tasks, ForkStore& forks);

}  // namespace flockfork
