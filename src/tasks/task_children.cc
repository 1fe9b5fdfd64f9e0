#include "tasks/task_children.h"

#include <spdlog/spdlog.h>

#include "base/subprocess.h"
#include "system/procfs.h"

namespace flockfork {

absl::StatusOr<pid_t> AddTaskChild(const CloneAttempt& attempt, const GuestProcess& guest) {
  FF_ASSIGN_OR_RETURN(const std::string status_text, ReadProcFile(guest.pid, "status"));
  FF_RETURN_IF_ERROR(guest.CheckIsRunning());
  const pid_t child_id = ParseInnerTid(status_text);
  if (const std::shared_ptr<CloneCgroup> cgroup = attempt.GetCgroup().lock()) {
    // The child then stays within the clone's limits, but its lack of memory ends the clone.
    if (const absl::Status status = cgroup->AddChild(child_id, guest.pid); !status.ok()) {
      spdlog::warn("pid={} gets no cgroup of its own: {}", guest.pid, status.ToString());
    }
  }
  return child_id;
}

pid_t FindTaskChild(pid_t pid) {
  constexpr std::string_view kLabel = "Max file locks";
  const std::string limits = ReadProcFile(pid, "limits").value_or("");
  const size_t offset = limits.find(kLabel);
  if (offset == std::string::npos) return 0;
  const std::string rest = limits.substr(offset + kLabel.size());
  const uint64_t id = ParseNumber(GetWord(SplitWords(rest), 0)) - task_protocol::kChildMarkerBase;
  return id <= INT32_MAX ? static_cast<pid_t>(id) : 0;
}

void KillTaskChildren(const CloneAttempt& attempt, const std::vector<pid_t>& child_ids) {
  if (child_ids.empty()) return;
  attempt.GetProcess().KillSelectedProcesses(
      [&](pid_t pid) { return std::ranges::count(child_ids, FindTaskChild(pid)) > 0; },
      Clock::now() + kRunExitTimeout);
}

task_protocol::ChildOutcome EndTaskChild(const CloneAttempt& attempt, TaskWorker& worker,
                                         const task_protocol::ChildExit& exit,
                                         std::string_view subject, bool can_reduce_children) {
  using task_protocol::ChildOutcome;
  KillTaskChildren(attempt, {exit.pid});
  if (worker.HasRefusedOutput()) return ChildOutcome::kHostFault;
  const std::shared_ptr<CloneCgroup> cgroup = attempt.GetCgroup().lock();
  const auto leaf = cgroup != nullptr ? cgroup->TakeChildLeaf(exit.pid) : nullptr;
  if (leaf != nullptr && leaf->HasMemoryKill() && can_reduce_children) {
    worker.FailTasksOfChild(exit.pid, RunFailure::kReturned);
    return ChildOutcome::kOutOfMemory;
  }
  const std::string reason = DescribeWaitStatus(exit.wait_status);
  worker.FailTasksOfChild(exit.pid, RunFailure::kCrashed, subject,
                          leaf != nullptr ? leaf->ExplainFailure(reason) : reason);
  return ChildOutcome::kHandled;
}

}  // namespace flockfork
