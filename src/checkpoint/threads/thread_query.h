// Makes a stopped thread of a guest execute system calls. After every single change that this code
// makes, the thread would continue correctly if it were detached, so the daemon may die at any
// instant. journal/capture-pause.md has the alternatives.
#pragma once

#include <csignal>
#include <string>

#include "checkpoint/agent/agent_protocol.h"
#include "checkpoint/threads/stopped_thread.h"

namespace flockfork {

// State that the kernel tells only to the thread itself. The guest's code reports it, so it is the
// guest's claim.
struct PrivateThreadState {
  stack_t signal_stack{};
  uint64_t clear_tid_address = 0;
  int64_t securebits = -1;
  int64_t landlock_result = -ECHILD;  // For InterpretLandlockResult.
};

// One run of a thread through the query trampoline, which costs it one wake-up. Many threads can
// run at once. All other threads of the guest must be stopped or in a query.
class ThreadQuery {
 public:
  // `peer_pid` is the guest's ID for a process with the calling thread's Landlock domain, or 0.
  static absl::StatusOr<ThreadQuery> Start(const StoppedThread& thread,
                                           const agent_protocol::Trampolines& trampolines,
                                           pid_t peer_pid);

  // Waits for the answers, and leaves the thread stopped as it was before Start.
  absl::StatusOr<PrivateThreadState> FinishQuery(TimePoint deadline) const;

 private:
  ThreadQuery(const StoppedThread& thread, uint64_t end_address, std::string stack_bytes)
      : thread_(&thread), end_address_(end_address), stack_bytes_(std::move(stack_bytes)) {}

  absl::Status WaitForEnd(TimePoint deadline) const;
  absl::Status StepToEnd(int signal_number, TimePoint deadline) const;

  const StoppedThread* thread_;
  uint64_t end_address_;
  std::string stack_bytes_;  // What the recovery frame has replaced.
};

// Returns the kernel's own result of `call` in `thread`, which neither the guest's code nor a
// seccomp filter can forge. It costs two more wake-ups.
absl::StatusOr<int64_t> ExecuteVerifiedSyscall(const StoppedThread& thread, const Syscall& call,
                                               const agent_protocol::Trampolines& trampolines,
                                               TimePoint deadline);

}  // namespace flockfork
