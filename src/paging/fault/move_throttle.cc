#include "paging/fault/move_throttle.h"

#include <sys/ptrace.h>
#include <sys/wait.h>

namespace flockfork {
namespace {

// Other threads can raise events without a pause while they wait for the stopped one.
constexpr Duration kMaxStopDuration = 1s;

// Returns false if the thread is still traced.
bool TryDetachThread(pid_t tid) {
  // The kernel takes the requested stop before any signal, so there is none to pass on.
  if (ptrace(PTRACE_DETACH, tid, 0, 0) == 0) return true;
  // A thread that was killed remains a zombie until its tracer has reaped it.
  int status = 0;
  const pid_t result = waitpid(tid, &status, __WALL | WNOHANG);
  return result < 0 || (result == tid && !WIFSTOPPED(status));
}

}  // namespace

void MoveThrottle::StopThreads(std::span<const pid_t> tids, TimePoint now) {
  for (const pid_t tid : tids) {
    if (ptrace(PTRACE_SEIZE, tid, 0, 0) != 0) continue;
    ptrace(PTRACE_INTERRUPT, tid, 0, 0);
    deadlines_by_tid_[tid] = now + kMaxStopDuration;
  }
}

void MoveThrottle::ResumeThreads(bool are_moves_reconciled, TimePoint now) {
  std::erase_if(deadlines_by_tid_, [&](const auto& entry) {
    const auto& [tid, deadline] = entry;
    return (are_moves_reconciled || now >= deadline) && TryDetachThread(tid);
  });
}

}  // namespace flockfork
