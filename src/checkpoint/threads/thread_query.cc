#include "checkpoint/threads/thread_query.h"

#include <linux/landlock.h>

#include "base/page.h"
#include "checkpoint/agent/trampoline_frame.h"

namespace flockfork {
namespace {

constexpr uint64_t kRedZoneBytes = 128;
constexpr uint64_t kAllSignals = UINT64_MAX;
constexpr uint64_t kStopSignalBit = uint64_t{1} << (FF_QUERY_STOP_SIGNAL - 1);

// What trampolines.S pops, followed by the results and the inputs of the queries.
struct RecoveryFrame {
  uint64_t signal_mask, rax, rcx, rdx, rsi, rdi, r8, r9, r10, r11, rip, cs, eflags, rsp, ss;
  PrivateThreadState results;
  int64_t peer_pid = 0;
  uint64_t landlock_rights = LANDLOCK_ACCESS_FS_EXECUTE;
};
static_assert(FF_QUERY_STOP_SIGNAL == SIGURG);
static_assert(offsetof(RecoveryFrame, results.signal_stack) == FF_FRAME_SIGNAL_STACK);
static_assert(offsetof(RecoveryFrame, results.clear_tid_address) == FF_FRAME_CLEAR_TID_ADDRESS);
static_assert(offsetof(RecoveryFrame, results.securebits) == FF_FRAME_SECUREBITS);
static_assert(offsetof(RecoveryFrame, results.landlock_result) == FF_FRAME_LANDLOCK_RESULT);
static_assert(offsetof(RecoveryFrame, peer_pid) == FF_FRAME_PEER_PID);
static_assert(offsetof(RecoveryFrame, landlock_rights) == FF_FRAME_LANDLOCK_RIGHTS);

// The frame lies where the kernel would put the frame of a signal handler.
uint64_t GetFrameAddress(const StoppedThread& thread) {
  return RoundDown(thread.GetRegisters().rsp - kRedZoneBytes - sizeof(RecoveryFrame), 16);
}

// Returns the bytes that the frame has replaced.
absl::StatusOr<std::string> WriteRecoveryFrame(const StoppedThread& thread, pid_t peer_pid) {
  const user_regs_struct target = thread.GetRestartRegisters();
  const RecoveryFrame frame{thread.GetSignalMask(),
                            target.rax,
                            target.rcx,
                            target.rdx,
                            target.rsi,
                            target.rdi,
                            target.r8,
                            target.r9,
                            target.r10,
                            target.r11,
                            target.rip,
                            target.cs,
                            target.eflags,
                            target.rsp,
                            target.ss,
                            PrivateThreadState(),
                            peer_pid};
  const Tracee& tracee = thread.GetTracee();
  const uint64_t address = GetFrameAddress(thread);
  std::string old_bytes(sizeof frame, '\0');
  if (!tracee.ReadMemory(address, old_bytes.data(), old_bytes.size()).ok()) {
    uint64_t word = 0;  // Unlike ReadMemory, this request grows the main thread's stack.
    tracee.CallPtrace(PTRACE_PEEKDATA, address, &word).IgnoreError();
    FF_RETURN_IF_ERROR(tracee.ReadMemory(address, old_bytes.data(), old_bytes.size()));
  }
  FF_RETURN_IF_ERROR(tracee.WriteMemory(address, &frame, sizeof frame));
  return old_bytes;
}

absl::Status RemoveRecoveryFrame(const StoppedThread& thread, const std::string& old_bytes) {
  const Tracee& tracee = thread.GetTracee();
  FF_RETURN_IF_ERROR(tracee.SetSignalMask(thread.GetSignalMask()));
  FF_RETURN_IF_ERROR(tracee.SetRegisters(thread.GetRegisters()));
  // Below a nearly full coroutine stack, the bytes can belong to another object.
  return tracee.WriteMemory(GetFrameAddress(thread), old_bytes.data(), old_bytes.size());
}

user_regs_struct MakeTrampolineRegisters(const StoppedThread& thread, uint64_t address) {
  user_regs_struct registers = thread.GetRegisters();
  registers.orig_rax = kNoSyscall;
  registers.rip = address;
  registers.rsp = GetFrameAddress(thread);
  return registers;
}

}  // namespace

absl::StatusOr<ThreadQuery> ThreadQuery::Start(const StoppedThread& thread,
                                               const agent_protocol::Trampolines& trampolines,
                                               pid_t peer_pid) {
  FF_ASSIGN_OR_RETURN(std::string stack_bytes, WriteRecoveryFrame(thread, peer_pid));
  const Tracee& tracee = thread.GetTracee();
  FF_RETURN_IF_ERROR(
      tracee.SetRegisters(MakeTrampolineRegisters(thread, trampolines.query_address)));
  FF_RETURN_IF_ERROR(tracee.SetSignalMask(kAllSignals & ~kStopSignalBit));
  FF_RETURN_IF_ERROR(tracee.Continue());
  return ThreadQuery(thread, trampolines.query_end_address, std::move(stack_bytes));
}

absl::StatusOr<PrivateThreadState> ThreadQuery::FinishQuery(TimePoint deadline) const {
  FF_RETURN_IF_ERROR(WaitForEnd(deadline));
  PrivateThreadState state;
  FF_RETURN_IF_ERROR(thread_->GetTracee().ReadMemory(
      GetFrameAddress(*thread_) + offsetof(RecoveryFrame, results), &state, sizeof state));
  FF_RETURN_IF_ERROR(RemoveRecoveryFrame(*thread_, stack_bytes_));
  return state;
}

absl::Status ThreadQuery::WaitForEnd(TimePoint deadline) const {
  const Tracee& tracee = thread_->GetTracee();
  while (true) {
    FF_ASSIGN_OR_RETURN(const int signal_number, tracee.WaitForSignal(deadline));
    if (signal_number == FF_QUERY_STOP_SIGNAL) break;
    FF_RETURN_IF_ERROR(tracee.Continue(signal_number));
  }
  FF_ASSIGN_OR_RETURN(const user_regs_struct registers, tracee.GetRegisters());
  if (registers.rip != end_address_) return StepToEnd(FF_QUERY_STOP_SIGNAL, deadline);
  tracee.DiscardSignal();
  return absl::OkStatus();
}

// The signal is the guest's own. The kernel queues it again because it is blocked, and the thread
// proceeds from one system call to the next, with signal 0 in the last.
absl::Status ThreadQuery::StepToEnd(int signal_number, TimePoint deadline) const {
  const Tracee& tracee = thread_->GetTracee();
  FF_RETURN_IF_ERROR(tracee.SetSignalMask(kAllSignals));
  FF_RETURN_IF_ERROR(tracee.ContinueToSyscall(signal_number));
  while (true) {
    FF_RETURN_IF_ERROR(tracee.WaitForSyscallStop(deadline));
    FF_ASSIGN_OR_RETURN(user_regs_struct registers, tracee.GetRegisters());
    if (registers.rip == end_address_) {
      if (std::exchange(registers.rsi, 0) == 0) return absl::OkStatus();
      FF_RETURN_IF_ERROR(tracee.SetRegisters(registers));
    }
    FF_RETURN_IF_ERROR(tracee.ContinueToSyscall());
  }
}

absl::StatusOr<int64_t> ExecuteVerifiedSyscall(const StoppedThread& thread, const Syscall& call,
                                               const agent_protocol::Trampolines& trampolines,
                                               TimePoint deadline) {
  const Tracee& tracee = thread.GetTracee();
  FF_ASSIGN_OR_RETURN(const std::string stack_bytes, WriteRecoveryFrame(thread, /*peer_pid=*/0));
  FF_RETURN_IF_ERROR(
      tracee.PrepareSyscall(MakeTrampolineRegisters(thread, trampolines.syscall_address), call));
  FF_RETURN_IF_ERROR(tracee.SetSignalMask(kAllSignals));
  FF_ASSIGN_OR_RETURN(const int64_t result, tracee.ExecuteSyscall(call, deadline));
  FF_RETURN_IF_ERROR(RemoveRecoveryFrame(thread, stack_bytes));
  return result;
}

}  // namespace flockfork
