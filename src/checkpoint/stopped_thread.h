#pragma once

#include <absl/functional/function_ref.h>

#include <csignal>
#include <span>
#include <vector>

#include "checkpoint/tracee.h"

namespace flockfork {

// A thread of a guest in a ptrace stop. After every single change that these functions make, the
// thread would continue correctly if it were detached, so the daemon may die at any instant.
class StoppedThread {
 public:
  // Waits for the stop that `tracee.Interrupt()` requested, and arranges that the stop does not
  // make a blocking system call fail with EINTR. NotFound: the thread has exited.
  static absl::StatusOr<StoppedThread> WaitForInterrupt(Tracee tracee, TimePoint deadline);

  const Tracee& GetTracee() const { return tracee_; }
  uint64_t GetSignalMask() const { return signal_mask_; }
  const __ptrace_rseq_configuration& GetRseq() const { return rseq_; }

  // Returns the registers with which a copy of the thread continues on another host.
  user_regs_struct GetCloneRegisters() const;

  // State that the kernel tells only to the thread itself.
  struct PrivateState {
    stack_t signal_stack{};
    uint64_t clear_tid_address = 0;
    uint32_t securebits = 0;
  };

  // Makes `threads` query their state through the guest's trampoline, in parallel.
  static absl::StatusOr<std::vector<PrivateState>> QueryPrivateState(
      std::span<const StoppedThread> threads, uint64_t trampoline_address, TimePoint deadline);

  // Makes `threads` execute `call` in the same way. Returns each thread's result.
  static absl::StatusOr<std::vector<int64_t>> InjectSyscall(std::span<const StoppedThread> threads,
                                                            const Syscall& call,
                                                            uint64_t trampoline_address,
                                                            TimePoint deadline);

 private:
  explicit StoppedThread(Tracee tracee) : tracee_(tracee) {}

  absl::Status AbortRestartableSequence();
  uint64_t GetFrameAddress() const;
  uint64_t GetResultsAddress() const;
  // Returns the bytes that the frame has replaced.
  absl::StatusOr<std::string> WriteRecoveryFrame() const;
  // Ends the injection that WriteRecoveryFrame began.
  absl::Status RemoveRecoveryFrame(const std::string& old_bytes) const;
  // Returns the result of each thread's system call, which is `make_call(thread)`.
  static absl::StatusOr<std::vector<int64_t>> RunSyscalls(
      std::span<const StoppedThread> threads,
      absl::FunctionRef<Syscall(const StoppedThread&)> make_call, uint64_t trampoline_address,
      TimePoint deadline);

  Tracee tracee_;
  user_regs_struct registers_{};
  uint64_t signal_mask_ = 0;
  __ptrace_rseq_configuration rseq_{};
};

}  // namespace flockfork
