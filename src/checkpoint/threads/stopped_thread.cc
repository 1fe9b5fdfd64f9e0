#include "checkpoint/threads/stopped_thread.h"

#include <linux/rseq.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <cstring>
#include <string>
#include <vector>

#include "base/page.h"
#include "checkpoint/agent/trampoline_frame.h"
#include "checkpoint/agent/trampolines.h"
#include "checkpoint/threads/restarted_call.h"

namespace flockfork {
namespace {

// Results of an interrupted system call that are visible only to a tracer.
constexpr int64_t kRestartUnlessHandlerForbids = -512;  // ERESTARTSYS
constexpr int64_t kRestartAlways = -513;                // ERESTARTNOINTR
constexpr int64_t kRestartUnlessHandlerRuns = -514;     // ERESTARTNOHAND
constexpr int64_t kRestartWithRestartSyscall = -516;    // ERESTART_RESTARTBLOCK

constexpr uint64_t kSyscallInstructionBytes = 2;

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

// What the transfer trampoline reads, followed by the operands of its calls.
struct TransferFrame {
  uint64_t transferred_bytes, return_address, original_rsi, original_rdx;
  uint64_t first_call_bytes = UINT64_MAX;  // The result after which the second call is made.
  uint64_t second_rax = 0, second_rsi = 0, second_rdx = 0;
  AddressRange first_buffer;  // An iovec.
  msghdr first_message{}, second_message{};
};
static_assert(offsetof(TransferFrame, return_address) == FF_TRANSFER_RETURN_ADDRESS);
static_assert(offsetof(TransferFrame, original_rsi) == FF_TRANSFER_ORIGINAL_ARGUMENTS);
static_assert(offsetof(TransferFrame, first_call_bytes) == FF_TRANSFER_FIRST_CALL_BYTES);
static_assert(offsetof(TransferFrame, second_rax) == FF_TRANSFER_SECOND_CALL);
static_assert(sizeof(TransferFrame) + 128 == FF_TRANSFER_FRAME_BYTES);

msghdr MakeMessage(uint64_t vector_address, uint64_t buffer_count) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the address belongs to the guest.
  return {.msg_iov = reinterpret_cast<iovec*>(vector_address), .msg_iovlen = buffer_count};
}

// If `registers` are those of a write or send that is about to return a part of its bytes, gives
// them and `frame`, which is to lie at their %rsp, the arguments for the rest. A receive is not
// continued, because a further call could consume the socket's error, which a sum cannot report.
bool PrepareRemainingTransfer(const Tracee& tracee, user_regs_struct& registers,
                              TransferFrame& frame) {
  const uint64_t number = registers.orig_rax;
  uint64_t skipped_bytes = registers.rax;
  if (static_cast<int64_t>(skipped_bytes) <= 0) return false;
  if (number == SYS_write || number == SYS_sendto) {
    registers.rsi += skipped_bytes;
    registers.rdx -= skipped_bytes;
    return skipped_bytes < frame.original_rdx;
  }
  msghdr message = MakeMessage(registers.rsi, registers.rdx);
  if (number != SYS_writev &&
      (number != SYS_sendmsg || !tracee.ReadMemory(registers.rsi, &message, sizeof message).ok())) {
    return false;
  }
  const auto vector_address = reinterpret_cast<uint64_t>(message.msg_iov);
  std::vector<AddressRange> buffers(std::min<size_t>(message.msg_iovlen, UIO_MAXIOV));
  if (!tracee.ReadMemory(vector_address, buffers.data(), buffers.size() * sizeof(iovec)).ok()) {
    return false;
  }
  size_t index = 0;
  while (index < buffers.size() && skipped_bytes >= buffers[index].size_bytes) {
    skipped_bytes -= buffers[index++].size_bytes;
  }
  if (index == buffers.size()) return false;
  frame.first_buffer = {buffers[index].address + skipped_bytes,
                        buffers[index].size_bytes - skipped_bytes};
  if (++index < buffers.size()) frame.first_call_bytes = frame.first_buffer.size_bytes;
  registers.rsi = registers.rsp + offsetof(TransferFrame, first_buffer);
  frame.second_rax = number;
  frame.second_rsi = vector_address + index * sizeof(iovec);
  frame.second_rdx = buffers.size() - index;
  if (number == SYS_writev) {
    registers.rdx = 1;
    return true;
  }
  // The first byte has carried the control messages.
  frame.first_message = MakeMessage(registers.rsi, 1);
  frame.second_message = MakeMessage(frame.second_rsi, frame.second_rdx);
  registers.rsi = registers.rsp + offsetof(TransferFrame, first_message);
  frame.second_rsi = registers.rsp + offsetof(TransferFrame, second_message);
  frame.second_rdx = registers.rdx;
  return true;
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

bool IsInRestartableSyscall(const user_regs_struct& registers) {
  const auto result = static_cast<int64_t>(registers.rax);
  return registers.orig_rax != kNoSyscall &&
         (result == kRestartUnlessHandlerForbids || result == kRestartAlways ||
          result == kRestartUnlessHandlerRuns);
}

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
  TransferFrame frame{registers_.rax, registers_.rip, registers_.rsi, registers_.rdx};
  user_regs_struct registers = registers_;
  registers.rsp -= FF_TRANSFER_FRAME_BYTES;
  if (!PrepareRemainingTransfer(tracee_, registers, frame)) return;
  const std::string_view own_code(flockfork_transfer_trampoline, flockfork_transfer_trampoline_end);
  const uint64_t address = reinterpret_cast<uint64_t>(own_code.data()) +
                           (query_address - GetTrampolines().query_address);
  registers.rax = kRestartUnlessHandlerRuns;
  registers.rip = address + kSyscallInstructionBytes;
  std::string code(own_code.size(), '\0');
  if (tracee_.ReadMemory(address, code.data(), code.size()).ok() && code == own_code &&
      tracee_.WriteMemory(registers.rsp, &frame, sizeof frame).ok() &&
      tracee_.SetRegisters(registers).ok()) {
    registers_ = registers;
  }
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
    // The clone's kernel rewinds the call itself, unless a signal handler interrupts it.
    registers.orig_rax = (registers.rax & ~kRestartTagMask) >> 32;
    registers.rax = kRestartUnlessHandlerRuns;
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
