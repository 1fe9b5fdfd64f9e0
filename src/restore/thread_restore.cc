#include "restore/thread_restore.h"

#include <linux/futex.h>
#include <linux/sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "process/xsave_area.h"
#include "restore/confinement/confinement_restore.h"
#include "restore/credential_restore.h"
#include "restore/timer_signals.h"

namespace flockfork {
namespace {

user_regs_struct GetRegisters(const proto::Thread& thread) {
  user_regs_struct registers{};
  std::memcpy(&registers, thread.registers().data(), sizeof registers);
  return registers;
}

void AddStateCalls(const proto::Thread& thread, const proto::Descriptor& descriptor,
                   Restorer& restorer, SyscallProgram& program) {
  program.AddCall("PR_SET_NAME", SYS_prctl, PR_SET_NAME, restorer.PushString(thread.name()));
  program.AddCall("set_tid_address", SYS_set_tid_address, thread.clear_tid_address());
  program.AddCall("set_robust_list", SYS_set_robust_list, thread.robust_list_address(),
                  sizeof(robust_list_head));
  for (const uint64_t address : thread.futex_page_addresses()) {
    program.AddOptionalCall(SYS_madvise, address, kPageSize, MADV_POPULATE_READ);
    // Only a private copy stays mapped when a write splits a huge page of the image file.
    program.AddOptionalCall(SYS_madvise, address, kPageSize, MADV_POPULATE_WRITE);
  }
  // The thread repeats its call from user mode. A signal handler that ran while it waited for the
  // page of that instruction would interrupt nothing.
  if (const user_regs_struct registers = GetRegisters(thread); IsInRestartableSyscall(registers)) {
    const uint64_t address = RoundDown(registers.rip - kSyscallInstructionBytes, kPageSize);
    program.AddOptionalCall(SYS_madvise, address, registers.rip - address, MADV_POPULATE_READ);
  }
  if (thread.signal_stack_bytes() != 0) {
    const stack_t stack{.ss_sp = reinterpret_cast<void*>(thread.signal_stack_address()),
                        .ss_flags = static_cast<int>(thread.signal_stack_flags()),
                        .ss_size = thread.signal_stack_bytes()};
    program.AddCall("sigaltstack", SYS_sigaltstack, restorer.PushValue(stack), 0);
  }
  // Only a thread itself may queue a signal that claims to come from the kernel.
  for (const std::string& signal : thread.pending_signals()) {
    if (IsQueuedByTimer(descriptor, signal)) continue;
    program.AddCall("rt_tgsigqueueinfo", SYS_rt_tgsigqueueinfo, descriptor.threads(0).tid(),
                    thread.tid(), GetSignalNumber(signal), restorer.PushBytes(signal));
  }
  if (thread.rseq_address() != 0) {
    program.AddCall("rseq", SYS_rseq, thread.rseq_address(), thread.rseq_bytes(), 0,
                    thread.rseq_signature());
  }
}

// A thread that repeated such a call from user mode would first wait for the page of its code. A
// signal handler that ran meanwhile would not interrupt the call.
absl::Status EnterTimedWaits(const proto::Descriptor& descriptor, Restorer& restorer) {
  for (int index = 0; const Tracee& tracee : restorer.GetThreads()) {
    const user_regs_struct registers = GetRegisters(descriptor.threads(index++));
    if (registers.orig_rax != kNoSyscall &&
        static_cast<int64_t>(registers.rax) == kRestartWithRestartSyscall) {
      FF_RETURN_IF_ERROR(restorer.StopAtSyscallEntry(tracee));
    }
  }
  return absl::OkStatus();
}

}  // namespace

int GetSignalNumber(const std::string& signal_information) {
  siginfo_t signal{};
  std::memcpy(&signal, signal_information.data(), sizeof signal);
  return signal.si_signo;
}

void CreateThreads(const proto::Descriptor& descriptor, Restorer& restorer) {
  SyscallProgram& program = restorer.GetProgram();
  for (int index = 1; index < descriptor.threads_size(); ++index) {
    restorer.AddCloneCall(
        CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM,
        descriptor.threads(index).tid());
  }
  for (const proto::Thread& thread : descriptor.threads()) {
    program.AddOptionalCall(SYS_setpriority, PRIO_PROCESS, thread.tid(), thread.nice());
  }
}

absl::Status RestoreThreadState(const proto::Descriptor& descriptor, Restorer& restorer) {
  FF_RETURN_IF_ERROR(restorer.Run().status());
  std::vector<SyscallProgram> programs(descriptor.threads_size());
  AddThreadFilters(descriptor, restorer, programs);
  for (int index = 0; index < descriptor.threads_size(); ++index) {
    const proto::Thread& thread = descriptor.threads(index);
    if (index > 0) AssumeIdentity(thread.credentials(), restorer, programs[index]);
    DropPrivileges(thread.credentials(), restorer, programs[index]);
    programs[index].AddCall("personality", SYS_personality, descriptor.personality());
    AddStateCalls(thread, descriptor, restorer, programs[index]);
  }
  return restorer.RunInThreads(programs);
}

absl::Status RestoreRegisters(const proto::Descriptor& descriptor, Restorer& restorer) {
  const std::vector<Tracee>& threads = restorer.GetThreads();
  FF_RETURN_IF_ERROR(EnterTimedWaits(descriptor, restorer));
  const auto caller = std::find_if(
      descriptor.threads().begin(), descriptor.threads().end(),
      [&](const proto::Thread& thread) { return thread.tid() == descriptor.calling_tid(); });
  FF_RETURN_IF_ERROR(restorer.Uninstall(threads.at(caller - descriptor.threads().begin())));
  FF_ASSIGN_OR_RETURN(const std::string initial_area, threads.front().GetXsaveArea());
  for (int index = 0; const Tracee& tracee : threads) {
    const proto::Thread& thread = descriptor.threads(index++);
    // If the registers show an interrupted system call, the kernel restarts it at the detach.
    FF_RETURN_IF_ERROR(tracee.SetRegisters(GetRegisters(thread)));
    std::string area = initial_area;
    FF_RETURN_IF_ERROR(FillXsaveArea(thread.extended_registers(), area));
    FF_RETURN_IF_ERROR(tracee.SetXsaveArea(std::move(area)));
    FF_RETURN_IF_ERROR(tracee.SetSignalMask(thread.signal_mask()));
  }
  return absl::OkStatus();
}

void RestorePendingContinueSignals(const proto::Descriptor& descriptor,
                                   const std::vector<Tracee>& threads) {
  const auto has_signal = [](const auto& signals) {
    return std::any_of(signals.begin(), signals.end(), [](const std::string& signal) {
      return GetSignalNumber(signal) == SIGCONT;
    });
  };
  const pid_t pid = threads.front().GetTid();
  if (has_signal(descriptor.pending_signals())) kill(pid, SIGCONT);
  for (int index = 0; const Tracee& tracee : threads) {
    if (has_signal(descriptor.threads(index++).pending_signals())) {
      tgkill(pid, tracee.GetTid(), SIGCONT);
    }
  }
}

}  // namespace flockfork
