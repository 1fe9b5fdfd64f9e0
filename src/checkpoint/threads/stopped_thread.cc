#include "checkpoint/threads/stopped_thread.h"

#include <linux/rseq.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>

#include "checkpoint/threads/partial_transfer.h"
#include "checkpoint/threads/restarted_call.h"

namespace flockfork {
namespace {

// Calls that fail with EINTR after a stop although no handler ran (signal(7)). None has had an
// effect by then.
constexpr int kCallsThatFailAfterStop[] = {
    SYS_accept,     SYS_accept4, SYS_connect,    SYS_epoll_pwait,     SYS_epoll_pwait2,
    SYS_epoll_wait, SYS_read,    SYS_readv,      SYS_recvfrom,        SYS_recvmmsg,
    SYS_recvmsg,    SYS_semop,   SYS_semtimedop, SYS_sendmmsg,        SYS_sendmsg,
    SYS_sendto,     SYS_write,   SYS_writev,     SYS_rt_sigtimedwait, SYS_io_getevents};

// A timed wait continues as restart_syscall, from state in the kernel that a clone lacks, so a
// clone repeats the original call. The kernel forgets that call's number, but ignores and keeps the
// upper half of rax, where a later capture finds it again behind this tag.
constexpr uint64_t kRestartTag = 0xf10c'0000'0000'0000 | SYS_restart_syscall;
constexpr uint64_t kRestartTagMask = 0xffff'0000'ffff'ffff;

bool IsTaggedRestart(uint64_t number) { return (number & kRestartTagMask) == kRestartTag; }

// Does what the kernel does to restart a call, with `number` in place of the original call.
void RewindSyscall(user_regs_struct& registers, uint64_t number) {
  registers.rax = number;
  registers.rip -= kSyscallInstructionBytes;
  registers.orig_rax = kNoSyscall;
}

void MakeSyscallRestart(const Tracee& tracee, user_regs_struct& registers) {
  uint64_t number = registers.orig_rax;
  const auto result = static_cast<int64_t>(registers.rax);
  if (number == kNoSyscall) return;
  if (result == -EINTR && std::ranges::count(kCallsThatFailAfterStop, number) > 0) {
    registers.rax = kRestartUnlessHandlerRuns;
  } else if (result == kRestartWithRestartSyscall) {
    // An earlier SIGSTOP or freeze has left no tag.
    if (number == SYS_restart_syscall) number = IdentifyRestartedCall(tracee, registers);
    RewindSyscall(registers, IsTaggedRestart(number) ? number : kRestartTag | number << 32);
  }
}

}  // namespace

absl::StatusOr<StoppedThread> StoppedThread::WaitForInterrupt(Tracee tracee, TimePoint deadline) {
  FF_RETURN_IF_ERROR(tracee.WaitForInterrupt(deadline));
  StoppedThread thread(tracee);
  FF_ASSIGN_OR_RETURN(thread.registers_, tracee.GetRegisters());
  const user_regs_struct stop_registers = thread.registers_;
  MakeSyscallRestart(tracee, thread.registers_);
  FF_RETURN_IF_ERROR(thread.AbortRestartableSequence());
  if (std::memcmp(&thread.registers_, &stop_registers, sizeof stop_registers) != 0) {
    FF_RETURN_IF_ERROR(tracee.SetRegisters(thread.registers_));
  }
  FF_ASSIGN_OR_RETURN(thread.signal_mask_, tracee.GetSignalMask());
  return thread;
}

void StoppedThread::ContinuePartialTransfer(pid_t pid, uint64_t query_address) {
  auto registers = PrepareTransferContinuation(pid, tracee_, registers_, query_address);
  if (!registers) return;
  has_partial_transfer_ = true;
  // The trampoline's first call has no effect, but fails if a signal handler runs before it.
  registers->orig_rax = SYS_getpid;
  registers->rax = kRestartUnlessHandlerRuns;
  registers->rip += kSyscallInstructionBytes;
  if (tracee_.SetRegisters(*registers).ok()) registers_ = *registers;
}

// The kernel would abort the sequence when the thread continues, but not once it has seen the
// thread in the trampoline, and not in a clone.
absl::Status StoppedThread::AbortRestartableSequence() {
  FF_RETURN_IF_ERROR(
      tracee_.CallPtrace(PTRACE_GET_RSEQ_CONFIGURATION, sizeof rseq_, &rseq_).status());
  if (rseq_.rseq_abi_pointer == 0) return absl::OkStatus();
  uint64_t sequence_address = 0;
  FF_RETURN_IF_ERROR(tracee_.ReadMemory(rseq_.rseq_abi_pointer + offsetof(rseq, rseq_cs),
                                        &sequence_address, sizeof sequence_address));
  if (sequence_address == 0) return absl::OkStatus();
  rseq_cs sequence{};
  FF_RETURN_IF_ERROR(tracee_.ReadMemory(sequence_address, &sequence, sizeof sequence));
  if (registers_.rip - sequence.start_ip < sequence.post_commit_offset) {
    registers_.rip = sequence.abort_ip;
  }
  return absl::OkStatus();
}

user_regs_struct StoppedThread::GetCloneRegisters() const {
  user_regs_struct registers = registers_;
  if (IsTaggedRestart(registers.rax)) {
    // The clone's thread starts at the entry of the call. See EnterTimedWaits.
    registers.orig_rax = (registers.rax & ~kRestartTagMask) >> 32;
    registers.rax = kRestartWithRestartSyscall;
    registers.rip += kSyscallInstructionBytes;
  }
  return registers;
}

user_regs_struct StoppedThread::GetRestartRegisters() const {
  user_regs_struct registers = registers_;
  if (IsInRestartableSyscall(registers)) RewindSyscall(registers, registers.orig_rax);
  return registers;
}

}  // namespace flockfork
