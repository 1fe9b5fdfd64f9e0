// The daemon's side of the task children of protocol/task_protocol.h. A child's ID is its PID in
// the clone's namespace.
#pragma once

#include "cluster/host/clone_attempt.h"
#include "protocol/task_protocol.h"
#include "tasks/task_worker.h"

namespace flockfork {

// Gives `guest`, a descendant of the clone, a cgroup of its own. Returns its ID.
absl::StatusOr<pid_t> AddTaskChild(const CloneAttempt& attempt, const GuestProcess& guest);

// Returns the ID of the child that the process `pid` is or descends from, or 0.
pid_t FindTaskChild(pid_t pid);

// Kills the children and their descendants, and waits up to kRunExitTimeout for their exits.
void KillTaskChildren(const CloneAttempt& attempt, const std::vector<pid_t>& child_ids);

// Serves ff_end_task_child.
task_protocol::ChildOutcome EndTaskChild(const CloneAttempt& attempt, TaskWorker& worker,
                                         const task_protocol::ChildExit& exit,
                                         std::string_view subject, bool can_reduce_children);

}  // namespace flockfork
