#include "restore/stop_waiter.h"

#include <sys/wait.h>
#include <unistd.h>

namespace flockfork {

absl::StatusOr<int> StopWaiter::WaitForStop(Tracee thread) {
  const pid_t tid = thread.GetTid();
  while (!statuses_by_tid_.contains(tid)) {
    // The kernel reports the leader's exit only after the other threads have been reaped.
    FF_RETURN_IF_ERROR(ReceiveStop(tid == leader_tid_ ? -1 : tid));
  }
  return statuses_by_tid_.extract(tid).mapped();
}

absl::StatusOr<std::vector<Tracee>> StopWaiter::WaitForNewTracees(size_t count) {
  while (statuses_by_tid_.size() < count) FF_RETURN_IF_ERROR(ReceiveStop(-1));
  std::vector<Tracee> tracees;
  for (const auto& [tid, status] : statuses_by_tid_) tracees.emplace_back(tid);
  statuses_by_tid_.clear();
  return tracees;
}

absl::Status StopWaiter::ReceiveStop(pid_t tid) {
  int status = 0;
  const auto stopped_tid =
      static_cast<pid_t>(TEMP_FAILURE_RETRY(waitpid(tid, &status, __WALL | __WNOTHREAD)));
  if (stopped_tid < 0 || !WIFSTOPPED(status)) return absl::AbortedError("the clone was killed");
  statuses_by_tid_[stopped_tid] = status;
  return absl::OkStatus();
}

}  // namespace flockfork
