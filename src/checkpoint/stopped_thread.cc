#include "checkpoint/stopped_thread.h"

#include <linux/rseq.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <algorithm>

#include "base/page.h"

namespace flockfork {
namespace {

// Results of an interrupted system call that are visible only to a tracer.
constexpr int64_t kRestartUnlessHandlerForbids = -512;  // ERESTARTSYS
constexpr int64_t kRestartAlways = -513;                // ERESTARTNOINTR
constexpr int64_t kRestartUnlessHandlerRuns = -514;     // ERESTARTNOHAND
constexpr int64_t kRestartThroughBlock = -516;          // ERESTART_RESTARTBLOCK

constexpr uint64_t kSyscallInstructionBytes = 2;
constexpr uint64_t kRedZoneBytes = 128;

// Calls that fail with EINTR after a stop although no handler ran (signal(7)). None has had an
// effect by then.
constexpr int kCallsThatFailAfterStop[] = {
    SYS_accept,     SYS_accept4, SYS_connect,    SYS_epoll_pwait,    SYS_epoll_pwait2,
    SYS_epoll_wait, SYS_read,    SYS_readv,      SYS_recvfrom,       SYS_recvmmsg,
    SYS_recvmsg,    SYS_semop,   SYS_semtimedop, SYS_sendmmsg,       SYS_sendmsg,
    SYS_sendto,     SYS_write,   SYS_writev,     SYS_rt_sigtimedwait};

// A timed wait continues as restart_syscall, from state in the kernel that a clone lacks, so a
// clone repeats the original call. The kernel forgets that call's number, but ignores and keeps the
// upper half of rax, where a later capture finds it again behind this tag.
constexpr uint64_t kRestartTag = 0xf10c'0000'0000'0000 | SYS_restart_syscall;
constexpr uint64_t kRestartTagMask = 0xffff'0000'ffff'ffff;

bool IsTaggedRestart(uint64_t number) { return (number & kRestartTagMask) == kRestartTag; }

// The layout that syscall_trampoline.S pops, followed by room for the results of the queries.
struct RecoveryFrame {
  uint64_t signal_mask, rax, rcx, rdx, rsi, rdi, r8, r9, r10, r11, rip, cs, eflags, rsp, ss;
  StoppedThread::PrivateState results;
};

enum class Query { kSignalStack, kClearTidAddress, kSecurebits };

// `address` is that of the thread's PrivateState.
Syscall MakeSyscall(Query query, uint64_t address) {
  using PrivateState = StoppedThread::PrivateState;
  switch (query) {
    case Query::kSignalStack:
      return {SYS_sigaltstack, {0, address + offsetof(PrivateState, signal_stack)}};
    case Query::kClearTidAddress:
      return {SYS_prctl, {PR_GET_TID_ADDRESS, address + offsetof(PrivateState, clear_tid_address)}};
    default:
      return {SYS_prctl, {PR_GET_SECUREBITS}};
  }
}

// Does what the kernel does to restart a call, with `number` in place of the original call.
void RewindSyscall(user_regs_struct& registers, uint64_t number) {
  registers.rax = number;
  registers.rip -= kSyscallInstructionBytes;
  registers.orig_rax = kNoSyscall;
}

void MakeSyscallRestart(user_regs_struct& registers) {
  const uint64_t number = registers.orig_rax;
  const auto result = static_cast<int64_t>(registers.rax);
  if (number == kNoSyscall) return;
  if (result == -EINTR && std::ranges::count(kCallsThatFailAfterStop, number) > 0) {
    registers.rax = kRestartUnlessHandlerRuns;
  } else if (result == kRestartThroughBlock) {
    RewindSyscall(registers, IsTaggedRestart(number) ? number : kRestartTag | number << 32);
  }
}

}  // namespace

absl::StatusOr<StoppedThread> StoppedThread::WaitForInterrupt(Tracee tracee, TimePoint deadline) {
  FF_RETURN_IF_ERROR(tracee.WaitForInterrupt(deadline));
  StoppedThread thread(tracee);
  FF_ASSIGN_OR_RETURN(thread.registers_, tracee.GetRegisters());
  MakeSyscallRestart(thread.registers_);
  FF_RETURN_IF_ERROR(thread.AbortRestartableSequence());
  FF_RETURN_IF_ERROR(tracee.SetRegisters(thread.registers_));
  FF_ASSIGN_OR_RETURN(thread.signal_mask_, tracee.GetSignalMask());
  return thread;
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
  if (IsTaggedRestart(registers.rax)) registers.rax = (registers.rax & ~kRestartTagMask) >> 32;
  return registers;
}

// The frame lies where the kernel would put the frame of a signal handler.
uint64_t StoppedThread::GetFrameAddress() const {
  return RoundDown(registers_.rsp - kRedZoneBytes - sizeof(RecoveryFrame), 16);
}

absl::StatusOr<std::string> StoppedThread::WriteRecoveryFrame() const {
  user_regs_struct target = registers_;
  const auto result = static_cast<int64_t>(target.rax);
  if (target.orig_rax != kNoSyscall &&
      (result == kRestartUnlessHandlerForbids || result == kRestartAlways ||
       result == kRestartUnlessHandlerRuns)) {
    RewindSyscall(target, target.orig_rax);
  }
  const RecoveryFrame frame{signal_mask_, target.rax, target.rcx,    target.rdx, target.rsi,
                            target.rdi,   target.r8,  target.r9,     target.r10, target.r11,
                            target.rip,   target.cs,  target.eflags, target.rsp, target.ss};
  // Unlike WriteMemory, this request grows the main thread's stack if necessary.
  uint64_t word = 0;
  tracee_.CallPtrace(PTRACE_PEEKDATA, GetFrameAddress(), &word).IgnoreError();
  std::string old_bytes(sizeof frame, '\0');
  FF_RETURN_IF_ERROR(tracee_.ReadMemory(GetFrameAddress(), old_bytes.data(), old_bytes.size()));
  FF_RETURN_IF_ERROR(tracee_.WriteMemory(GetFrameAddress(), &frame, sizeof frame));
  return old_bytes;
}

uint64_t StoppedThread::GetResultsAddress() const {
  return GetFrameAddress() + offsetof(RecoveryFrame, results);
}

absl::Status StoppedThread::RemoveRecoveryFrame(const std::string& old_bytes) const {
  FF_RETURN_IF_ERROR(tracee_.SetSignalMask(signal_mask_));
  FF_RETURN_IF_ERROR(tracee_.SetRegisters(registers_));
  // Below a nearly full coroutine stack, the bytes can belong to another object.
  return tracee_.WriteMemory(GetFrameAddress(), old_bytes.data(), old_bytes.size());
}

absl::StatusOr<std::vector<int64_t>> StoppedThread::RunSyscalls(
    std::span<const StoppedThread> threads,
    absl::FunctionRef<Syscall(const StoppedThread&)> make_call, uint64_t trampoline_address,
    TimePoint deadline) {
  for (const StoppedThread& thread : threads) {
    user_regs_struct registers = thread.registers_;
    registers.rip = trampoline_address;
    registers.rsp = thread.GetFrameAddress();
    FF_RETURN_IF_ERROR(thread.tracee_.PrepareSyscall(registers, make_call(thread)));
    FF_RETURN_IF_ERROR(thread.tracee_.SetSignalMask(UINT64_MAX));
    FF_RETURN_IF_ERROR(thread.tracee_.EnterSyscall());
  }
  for (const StoppedThread& thread : threads) {
    FF_RETURN_IF_ERROR(thread.tracee_.ExecuteSyscall(make_call(thread), deadline));
  }
  std::vector<int64_t> results;
  for (const StoppedThread& thread : threads) {
    FF_ASSIGN_OR_RETURN(results.emplace_back(), thread.tracee_.FinishSyscall(deadline));
  }
  return results;
}

absl::StatusOr<std::vector<int64_t>> StoppedThread::InjectSyscall(
    std::span<const StoppedThread> threads, const Syscall& call, uint64_t trampoline_address,
    TimePoint deadline) {
  std::vector<std::string> old_bytes;
  for (const StoppedThread& thread : threads) {
    FF_ASSIGN_OR_RETURN(old_bytes.emplace_back(), thread.WriteRecoveryFrame());
  }
  const auto get_call = [&](const StoppedThread& /*thread*/) { return call; };
  FF_ASSIGN_OR_RETURN(auto results, RunSyscalls(threads, get_call, trampoline_address, deadline));
  for (size_t index = 0; index < threads.size(); ++index) {
    FF_RETURN_IF_ERROR(threads[index].RemoveRecoveryFrame(old_bytes[index]));
  }
  return results;
}

absl::StatusOr<std::vector<StoppedThread::PrivateState>> StoppedThread::QueryPrivateState(
    std::span<const StoppedThread> threads, uint64_t trampoline_address, TimePoint deadline) {
  std::vector<std::string> old_bytes;
  for (const StoppedThread& thread : threads) {
    FF_ASSIGN_OR_RETURN(old_bytes.emplace_back(), thread.WriteRecoveryFrame());
  }
  std::vector<int64_t> results;
  for (const Query query : {Query::kSignalStack, Query::kClearTidAddress, Query::kSecurebits}) {
    const auto make_call = [&](const StoppedThread& thread) {
      return MakeSyscall(query, thread.GetResultsAddress());
    };
    FF_ASSIGN_OR_RETURN(results, RunSyscalls(threads, make_call, trampoline_address, deadline));
    if (const int64_t result = std::ranges::min(results); result < 0) {
      return absl::ErrnoToStatus(static_cast<int>(-result), "a thread's query failed");
    }
  }

  std::vector<PrivateState> states(threads.size());
  for (size_t index = 0; const StoppedThread& thread : threads) {
    PrivateState& state = states[index];
    FF_RETURN_IF_ERROR(thread.tracee_.ReadMemory(thread.GetResultsAddress(), &state, sizeof state));
    state.securebits = results[index];
    FF_RETURN_IF_ERROR(thread.RemoveRecoveryFrame(old_bytes[index++]));
  }
  return states;
}

}  // namespace flockfork
