#pragma once

#include "process/tracee.h"

namespace flockfork {

// A thread of a guest in a ptrace stop, which would continue correctly if it were detached.
class StoppedThread {
 public:
  // Waits for the stop that `tracee.Interrupt()` requested, and arranges that the stop does not
  // make a blocking system call fail with EINTR. NotFound: the thread has exited.
  static absl::StatusOr<StoppedThread> WaitForInterrupt(Tracee tracee, TimePoint deadline);

  // If the stop has cut a write or a send short, makes the thread transfer the rest before
  // the call returns. `query_address` is Trampolines::query_address in its process `pid`.
  void ContinuePartialTransfer(pid_t pid, uint64_t query_address);
  bool HasPartialTransfer() const { return has_partial_transfer_; }

  const Tracee& GetTracee() const { return tracee_; }
  uint64_t GetSignalMask() const { return signal_mask_; }
  const __ptrace_rseq_configuration& GetRseq() const { return rseq_; }

  const user_regs_struct& GetRegisters() const { return registers_; }
  // Returns the registers with which the thread continues if the kernel restarts no system call.
  user_regs_struct GetRestartRegisters() const;
  // Returns the registers with which a copy of the thread continues on another host.
  user_regs_struct GetCloneRegisters() const;

 private:
  explicit StoppedThread(Tracee tracee) : tracee_(tracee) {}

  absl::Status AbortRestartableSequence();

  Tracee tracee_;
  user_regs_struct registers_{};
  uint64_t signal_mask_ = 0;
  __ptrace_rseq_configuration rseq_{};
  bool has_partial_transfer_ = false;
};

}  // namespace flockfork
