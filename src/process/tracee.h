#pragma once

#include <sys/ptrace.h>
#include <sys/types.h>
#include <sys/user.h>

#include <array>
#include <csignal>
#include <string>

#include "base/status.h"
#include "base/time.h"

namespace flockfork {

struct Syscall {
  int64_t number = 0;
  std::array<uint64_t, 6> arguments{};
};

// The value of orig_rax outside a system call, which keeps the kernel from restarting one.
inline constexpr uint64_t kNoSyscall = UINT64_MAX;

// Results of an interrupted system call that are visible only to a tracer.
inline constexpr int64_t kRestartUnlessHandlerForbids = -512;  // ERESTARTSYS
inline constexpr int64_t kRestartAlways = -513;                // ERESTARTNOINTR
inline constexpr int64_t kRestartUnlessHandlerRuns = -514;     // ERESTARTNOHAND
inline constexpr int64_t kRestartWithRestartSyscall =
    -516;  // ERESTART_RESTARTBLOCK, of timed waits

inline constexpr uint64_t kSyscallInstructionBytes = 2;

// Whether a stopped thread with `registers` repeats an interrupted system call when it continues.
inline bool IsInRestartableSyscall(const user_regs_struct& registers) {
  const auto result = static_cast<int64_t>(registers.rax);
  return registers.orig_rax != kNoSyscall &&
         (result == kRestartUnlessHandlerForbids || result == kRestartAlways ||
          result == kRestartUnlessHandlerRuns || result == kRestartWithRestartSyscall);
}

// The stop signal that wait(2) reports at the entry and exit of a system call.
inline constexpr int kSyscallStopSignal = SIGTRAP | 0x80;

// A thread under ptrace(2). Only the thread that attached may call these functions, and its exit
// detaches the tracee in any state.
class Tracee {
 public:
  // A thread that is attached already, such as the child of a traced clone(2).
  explicit Tracee(pid_t tid) : tid_(tid) {}

  // Attaches without stopping the thread. NotFound: it has exited.
  static absl::StatusOr<Tracee> Seize(pid_t tid, int options = 0);

  pid_t GetTid() const { return tid_; }

  absl::Status Interrupt() const;
  absl::Status Continue(int signal_number = 0) const;
  absl::Status ContinueToSyscall(int signal_number = 0) const;
  absl::Status Detach() const;
  // Exempts the stopped thread, and the threads that it creates, from their seccomp filters until
  // they are detached. Fails if the calling thread has a filter.
  absl::Status SuspendSeccomp() const;

  // Returns the wait(2) status of the next stop. NotFound: the thread has exited.
  absl::StatusOr<int> WaitForStop(TimePoint deadline) const;
  // Continues the thread, with its signal, until it stays running for a moment.
  absl::Status ContinueWhileStopped(TimePoint deadline) const;
  // Waits for the stop that Interrupt requested. Signals that arrive first are delivered.
  absl::Status WaitForInterrupt(TimePoint deadline) const;

  // Waits for a stop in which a signal is about to be delivered, and returns its number.
  absl::StatusOr<int> WaitForSignal(TimePoint deadline) const;
  // Keeps the signal of such a stop from being delivered even if the tracer dies.
  void DiscardSignal() const;
  // Waits for the entry or exit stop that ContinueToSyscall requested.
  absl::Status WaitForSyscallStop(TimePoint deadline) const;

  // Sets `registers`, which have the address of a `syscall` instruction in rip, and the arguments.
  absl::Status PrepareSyscall(user_regs_struct registers, const Syscall& call) const;
  // Runs the prepared `call` to its exit stop. The thread must have all signals blocked. Returns
  // the result, a negative errno value on failure, which no seccomp filter of the guest can forge.
  absl::StatusOr<int64_t> ExecuteSyscall(const Syscall& call, TimePoint deadline) const;
  // Both steps.
  absl::StatusOr<int64_t> InjectSyscall(const user_regs_struct& registers, const Syscall& call,
                                        TimePoint deadline) const;

  absl::StatusOr<user_regs_struct> GetRegisters() const;
  absl::Status SetRegisters(const user_regs_struct& registers) const;
  // The XSAVE area, in the standard format of this host.
  absl::StatusOr<std::string> GetXsaveArea() const;
  absl::Status SetXsaveArea(std::string area) const;
  absl::StatusOr<uint64_t> GetSignalMask() const;
  absl::Status SetSignalMask(uint64_t mask) const;

  // These obey the memory's protection, and wait for missing pages of a clone.
  absl::Status ReadMemory(uint64_t address, void* data, size_t size) const;
  absl::Status WriteMemory(uint64_t address, const void* data, size_t size) const;

  // Any other request.
  absl::StatusOr<int64_t> CallPtrace(int request, uint64_t address, const void* data) const;

 private:
  absl::Status SendRequest(int request, uint64_t data = 0) const;

  pid_t tid_;
  int options_ = 0;
};

}  // namespace flockfork
