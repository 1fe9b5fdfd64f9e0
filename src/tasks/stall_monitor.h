#pragma once

#include <memory>
#include <stop_token>

#include "cluster/host/clone_attempt.h"
#include "tasks/task_worker.h"

namespace flockfork {

// Calls TaskWorker::ReportStall while `worker` holds tasks and a thread of `attempt` has been
// blocked in one call to a file system for about 10 s, and kills the task children whose runs the
// queue then aborts. Returns at the stop request, or once either object is destroyed.
void MonitorStalls(const std::stop_token& stop_token, const std::weak_ptr<CloneAttempt>& attempt,
                   const std::weak_ptr<TaskWorker>& worker);

}  // namespace flockfork
