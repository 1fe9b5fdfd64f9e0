#include "process/tracee.h"

#include <elf.h>
#include <linux/audit.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "process/xsave_area.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// Each check costs about 0.1 ms.
constexpr Duration kZombieCheckInterval = 20ms;

bool IsEventStop(int wait_status) { return wait_status >> 16 == PTRACE_EVENT_STOP; }

// waitid(2) reports a main thread's exit only after the tracers have reaped all other threads.
bool IsZombie(pid_t tid) {
  return FindField(ReadProcFile(tid, "status").value_or(""), "State").find('Z') == 0;
}

// waitpid(2) has no timeout, so it is polled. Most stops take microseconds, less than a timer.
void BackOff(Duration elapsed) {
  if (elapsed < 200us) {
    std::this_thread::yield();
  } else {
    std::this_thread::sleep_for(std::min<Duration>(elapsed / 16, 4ms));
  }
}

}  // namespace

absl::StatusOr<Tracee> Tracee::Seize(pid_t tid, int options) {
  Tracee tracee(tid);
  tracee.options_ = options | PTRACE_O_TRACESYSGOOD;
  FF_RETURN_IF_ERROR(tracee.SendRequest(PTRACE_SEIZE, tracee.options_));
  return tracee;
}

absl::StatusOr<int64_t> Tracee::CallPtrace(int request, uint64_t address, const void* data) const {
  const int64_t result = syscall(SYS_ptrace, request, tid_, address, data);
  if (result < 0) return MakeErrnoError("ptrace(request=%#x, tid=%d) failed", request, tid_);
  return result;
}

absl::Status Tracee::SendRequest(int request, uint64_t data) const {
  return CallPtrace(request, 0, reinterpret_cast<void*>(data)).status();
}

absl::Status Tracee::Interrupt() const { return SendRequest(PTRACE_INTERRUPT); }
absl::Status Tracee::Continue(int signal_number) const {
  return SendRequest(PTRACE_CONT, signal_number);
}
absl::Status Tracee::ContinueToSyscall(int signal_number) const {
  return SendRequest(PTRACE_SYSCALL, signal_number);
}
absl::Status Tracee::Detach() const { return SendRequest(PTRACE_DETACH); }
absl::Status Tracee::SuspendSeccomp() const {
  return SendRequest(PTRACE_SETOPTIONS, options_ | PTRACE_O_SUSPEND_SECCOMP);
}

absl::StatusOr<int> Tracee::WaitForStop(TimePoint deadline) const {
  const TimePoint start = Clock::now();
  TimePoint zombie_check_time = start + kZombieCheckInterval;
  for (TimePoint now = start; now < deadline; now = Clock::now()) {
    const bool is_zombie_check_due = now >= zombie_check_time;
    if (is_zombie_check_due) zombie_check_time = now + kZombieCheckInterval;
    // Consuming a stop would discard its signal if the daemon died before it resumes the thread.
    siginfo_t change{};
    const int result = waitid(P_PID, tid_, &change, WEXITED | __WALL | WNOHANG | WNOWAIT);
    if (result == 0 && change.si_code == CLD_TRAPPED) {
      if (change.si_status >> 8 != PTRACE_EVENT_EXEC) return W_STOPCODE(change.si_status);
      return absl::AbortedError(absl::StrFormat("thread %d has executed another program", tid_));
    }
    if (result != 0 || change.si_pid != 0 || (is_zombie_check_due && IsZombie(tid_))) {
      waitpid(tid_, nullptr, __WALL | WNOHANG);
      return absl::NotFoundError(absl::StrFormat("thread %d has exited", tid_));
    }
    BackOff(now - start);
  }
  return absl::DeadlineExceededError(
      absl::StrFormat("thread %d did not stop before the deadline", tid_));
}

absl::Status Tracee::ContinueWhileStopped(TimePoint deadline) const {
  // A SIGCONT during a stop causes another stop at once.
  constexpr Duration kRepeatedStopTimeout = 200us;
  while (Clock::now() < deadline) {
    const absl::StatusOr<int> status = WaitForStop(Clock::now() + kRepeatedStopTimeout);
    if (absl::IsDeadlineExceeded(status.status())) break;
    FF_RETURN_IF_ERROR(status.status());
    // A group stop takes effect when the thread is detached.
    FF_RETURN_IF_ERROR(Continue(IsEventStop(*status) ? 0 : WSTOPSIG(*status)));
  }
  return absl::OkStatus();
}

absl::Status Tracee::WaitForInterrupt(TimePoint deadline) const {
  while (true) {
    FF_ASSIGN_OR_RETURN(const int status, WaitForStop(deadline));
    if (IsEventStop(status)) return absl::OkStatus();
    FF_RETURN_IF_ERROR(Interrupt());  // Any stop cancels the earlier request.
    FF_RETURN_IF_ERROR(Continue(WSTOPSIG(status)));
  }
}

absl::StatusOr<int> Tracee::WaitForSignal(TimePoint deadline) const {
  while (true) {
    FF_ASSIGN_OR_RETURN(const int status, WaitForStop(deadline));
    if (!IsEventStop(status)) return WSTOPSIG(status);
    FF_RETURN_IF_ERROR(Continue());  // A group stop takes effect when the thread is detached.
  }
}

void Tracee::DiscardSignal() const { waitpid(tid_, nullptr, __WALL | WNOHANG); }

absl::Status Tracee::WaitForSyscallStop(TimePoint deadline) const {
  while (true) {
    FF_ASSIGN_OR_RETURN(const int status, WaitForStop(deadline));
    if (WSTOPSIG(status) == kSyscallStopSignal) return absl::OkStatus();
    // SIGSTOP cannot be blocked. It is delivered, and takes effect when the thread is detached.
    FF_RETURN_IF_ERROR(ContinueToSyscall(IsEventStop(status) ? 0 : WSTOPSIG(status)));
  }
}

absl::Status Tracee::PrepareSyscall(user_regs_struct registers, const Syscall& call) const {
  registers.orig_rax = kNoSyscall;
  registers.rax = call.number;
  registers.rdi = call.arguments[0];
  registers.rsi = call.arguments[1];
  registers.rdx = call.arguments[2];
  registers.r10 = call.arguments[3];
  registers.r8 = call.arguments[4];
  registers.r9 = call.arguments[5];
  return SetRegisters(registers);
}

absl::StatusOr<int64_t> Tracee::ExecuteSyscall(const Syscall& call, TimePoint deadline) const {
  FF_RETURN_IF_ERROR(ContinueToSyscall());
  FF_RETURN_IF_ERROR(WaitForSyscallStop(deadline));
  // A guest chooses the instruction's address, and must not substitute another call.
  __ptrace_syscall_info entered{};
  FF_RETURN_IF_ERROR(CallPtrace(PTRACE_GET_SYSCALL_INFO, sizeof entered, &entered).status());
  if (entered.op != PTRACE_SYSCALL_INFO_ENTRY || entered.arch != AUDIT_ARCH_X86_64 ||
      std::cmp_not_equal(entered.entry.nr, call.number) ||
      !std::ranges::equal(entered.entry.args, call.arguments)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("thread %d did not enter system call %d", tid_, call.number));
  }
  // A daemon that cannot suspend filters cannot read them either, and refuses a guest that has one.
  const bool is_suspended = SuspendSeccomp().ok();
  FF_RETURN_IF_ERROR(ContinueToSyscall());
  FF_RETURN_IF_ERROR(WaitForSyscallStop(deadline));
  if (is_suspended) FF_RETURN_IF_ERROR(SendRequest(PTRACE_SETOPTIONS, options_));
  FF_ASSIGN_OR_RETURN(const user_regs_struct registers, GetRegisters());
  return static_cast<int64_t>(registers.rax);
}

absl::StatusOr<int64_t> Tracee::InjectSyscall(const user_regs_struct& registers,
                                              const Syscall& call, TimePoint deadline) const {
  FF_RETURN_IF_ERROR(PrepareSyscall(registers, call));
  return ExecuteSyscall(call, deadline);
}

absl::StatusOr<user_regs_struct> Tracee::GetRegisters() const {
  user_regs_struct registers{};
  FF_RETURN_IF_ERROR(CallPtrace(PTRACE_GETREGS, 0, &registers).status());
  return registers;
}

absl::Status Tracee::SetRegisters(const user_regs_struct& registers) const {
  return CallPtrace(PTRACE_SETREGS, 0, &registers).status();
}

absl::StatusOr<std::string> Tracee::GetXsaveArea() const {
  std::string area(GetMaxXsaveAreaBytes(), '\0');
  iovec buffer{area.data(), area.size()};
  FF_RETURN_IF_ERROR(CallPtrace(PTRACE_GETREGSET, NT_X86_XSTATE, &buffer).status());
  area.resize(buffer.iov_len);
  return area;
}

absl::Status Tracee::SetXsaveArea(std::string area) const {
  iovec buffer{area.data(), area.size()};
  return CallPtrace(PTRACE_SETREGSET, NT_X86_XSTATE, &buffer).status();
}

absl::StatusOr<uint64_t> Tracee::GetSignalMask() const {
  uint64_t mask = 0;
  FF_RETURN_IF_ERROR(CallPtrace(PTRACE_GETSIGMASK, sizeof mask, &mask).status());
  return mask;
}

absl::Status Tracee::SetSignalMask(uint64_t mask) const {
  return CallPtrace(PTRACE_SETSIGMASK, sizeof mask, &mask).status();
}

absl::Status Tracee::ReadMemory(uint64_t address, void* data, size_t size) const {
  const iovec local{data, size};
  const iovec remote{reinterpret_cast<void*>(address), size};
  if (process_vm_readv(tid_, &local, 1, &remote, 1, 0) == static_cast<ssize_t>(size)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("%d bytes at address %#x of thread %d are unreadable", size, address, tid_));
}

absl::Status Tracee::WriteMemory(uint64_t address, const void* data, size_t size) const {
  const iovec local{const_cast<void*>(data), size};
  const iovec remote{reinterpret_cast<void*>(address), size};
  if (process_vm_writev(tid_, &local, 1, &remote, 1, 0) == static_cast<ssize_t>(size)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("%d bytes at address %#x of thread %d are unwritable", size, address, tid_));
}

}  // namespace flockfork
