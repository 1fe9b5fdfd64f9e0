#include "tasks/stall_monitor.h"

#include "base/sleep.h"
#include "system/blocked_threads.h"
#include "tasks/task_children.h"

namespace flockfork {
namespace {

constexpr Duration kSampleInterval = 2s;
// Counted instead of timed, so that a pause of the host is no stall.
constexpr int kStallSampleCount = 5;

}  // namespace

void MonitorStalls(const std::stop_token& stop_token, const std::weak_ptr<CloneAttempt>& attempt,
                   const std::weak_ptr<TaskWorker>& worker) {
  BlockedThreadSampler sampler;
  while (SleepUnlessStopped(kSampleInterval, stop_token)) {
    const std::shared_ptr<CloneAttempt> current_attempt = attempt.lock();
    const std::shared_ptr<TaskWorker> current_worker = worker.lock();
    if (current_attempt == nullptr || current_worker == nullptr) return;
    std::vector<pid_t> pids;
    if (current_worker->HoldsTasks()) {
      pids = current_attempt->GetTaskProcesses().ListProcesses();
      std::ranges::copy(current_attempt->GetProcess().ListProcesses(), std::back_inserter(pids));
    }
    sampler.SampleProcesses(pids);
    for (const pid_t pid : sampler.ListBlockedProcesses(kStallSampleCount)) {
      current_worker->ReportStall(FindTaskChild(pid));
    }
    const std::vector<pid_t> child_ids = current_worker->ListAbortedChildren();
    KillTaskChildren(*current_attempt, child_ids);
    for (const pid_t id : child_ids) current_worker->FailTasksOfChild(id, RunFailure::kStalled);
  }
}

}  // namespace flockfork
