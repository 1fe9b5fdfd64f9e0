#include "checkpoint/threads/thread_description.h"

#include <absl/strings/str_replace.h>
#include <linux/kcmp.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <cstring>

#include "checkpoint/confinement/landlock.h"
#include "checkpoint/refusal.h"
#include "checkpoint/threads/futex_pages.h"
#include "process/limits.h"
#include "process/vdso.h"
#include "process/xsave_area.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

absl::Status CheckThread(pid_t tid, absl::string_view status_text, const PeerIdentity& guest) {
  if (static_cast<pid_t>(ParseNumber(FindField(status_text, "Tgid"))) != guest.pid) {
    return absl::AbortedError(absl::StrFormat("thread ID %d was reused during the capture", tid));
  }
  if (ParseInnerTid(status_text) == 1) {
    return MakeRefusal(
        "the process has PID 1; start it from an init process, or put sh -c '\"$@\"; exit' sh "
        "before its command");
  }
  for (const int resource : {KCMP_FILES, KCMP_FS}) {
    if (syscall(SYS_kcmp, guest.pid, tid, resource, 0, 0) == 0) continue;
    return MakeRefusal("thread %d has its own descriptor table or working directory", tid);
  }
  FF_RETURN_IF_ERROR(CheckOwnership(guest, status_text));
  return CheckThreadConfinement(tid, status_text);
}

absl::Status DescribeRegisters(const StoppedThread& thread, proto::Thread& description) {
  const user_regs_struct registers = thread.GetCloneRegisters();
  description.set_registers(&registers, sizeof registers);
  FF_ASSIGN_OR_RETURN(const std::string xsave_area, thread.GetTracee().GetXsaveArea());
  *description.mutable_extended_registers() = SplitXsaveArea(xsave_area);
  if (description.extended_registers().components().contains(kAmxTileComponent)) {
    return MakeRefusal("thread %d has AMX tiles in use; release them before ff_fork",
                       thread.GetTracee().GetTid());
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status ReadPendingSignals(const Tracee& tracee, uint32_t flags,
                                google::protobuf::RepeatedPtrField<std::string>& signals) {
  for (uint64_t index = 0; index <= kMaxPendingSignalCount; ++index) {
    const __ptrace_peeksiginfo_args request{.off = index, .flags = flags, .nr = 1};
    siginfo_t signal{};
    FF_ASSIGN_OR_RETURN(
        const int64_t count,
        tracee.CallPtrace(PTRACE_PEEKSIGINFO, reinterpret_cast<uint64_t>(&request), &signal));
    if (count == 0) return absl::OkStatus();
    if (signal.si_signo == SIGKILL || signal.si_signo == SIGSTOP) continue;
    signals.Add()->assign(reinterpret_cast<const char*>(&signal), sizeof signal);
  }
  return MakeRefusal("more than %d signals are pending", kMaxPendingSignalCount);
}

absl::Status DescribeFutexes(const StoppedThread& thread, bool is_caller,
                             proto::Thread& description) {
  const Tracee& tracee = thread.GetTracee();
  uint64_t list_address = 0;
  size_t list_bytes = 0;
  if (syscall(SYS_get_robust_list, tracee.GetTid(), &list_address, &list_bytes) != 0) {
    return MakeErrnoError("get_robust_list(tid=%d) failed", tracee.GetTid());
  }
  description.set_robust_list_address(list_address);
  if (is_caller) return absl::OkStatus();
  for (const uint64_t address : FindFutexPages(thread.GetRegisters())) {
    description.add_futex_page_addresses(address);
  }
  return absl::OkStatus();
}

absl::Status AddPrivateState(const StoppedThread& thread, const PrivateThreadState& state,
                             proto::Thread& description) {
  description.set_signal_stack_address(reinterpret_cast<uint64_t>(state.signal_stack.ss_sp));
  description.set_signal_stack_bytes(state.signal_stack.ss_size);
  description.set_signal_stack_flags(state.signal_stack.ss_flags & ~SS_ONSTACK);
  description.set_clear_tid_address(state.clear_tid_address);
  description.mutable_credentials()->set_securebits(state.securebits);
  return InterpretLandlockResult(state.landlock_result,
                                 absl::StrCat("thread ", thread.GetTracee().GetTid()));
}

absl::Status DescribeThread(const StoppedThread& thread, const PeerIdentity& guest,
                            SeccompCapture& seccomp, proto::Thread& description) {
  const pid_t tid = thread.GetTracee().GetTid();
  FF_ASSIGN_OR_RETURN(const std::string status_text, ReadProcFile(tid, "status"));
  FF_RETURN_IF_ERROR(CheckThread(tid, status_text, guest));
  FF_RETURN_IF_ERROR(seccomp.DescribeFilters(thread.GetTracee(), status_text, description));
  description.set_tid(ParseInnerTid(status_text));
  description.set_name(
      absl::StrReplaceAll(FindField(status_text, "Name"), {{R"(\\)", R"(\)"}, {R"(\n)", "\n"}}));
  description.mutable_credentials()->MergeFrom(ParseCredentials(status_text));
  description.set_nice(getpriority(PRIO_PROCESS, tid));
  description.set_signal_mask(thread.GetSignalMask());
  description.set_rseq_address(thread.GetRseq().rseq_abi_pointer);
  description.set_rseq_bytes(thread.GetRseq().rseq_abi_size);
  description.set_rseq_signature(thread.GetRseq().signature);
  // This comes last. It fails if an execve(2) has given the thread's ID to another program.
  return DescribeRegisters(thread, description);
}

void MoveThreadsToPortableInstructions(proto::Descriptor& descriptor) {
  for (const proto::KernelMapping& mapping : descriptor.kernel_mappings()) {
    if (mapping.name() != "[vdso]") continue;
    for (proto::Thread& thread : *descriptor.mutable_threads()) {
      user_regs_struct registers{};
      std::memcpy(&registers, thread.registers().data(), sizeof registers);
      // The kernel restarts a system call at a fixed distance from rip.
      if (registers.orig_rax != kNoSyscall || registers.rip < mapping.address()) continue;
      registers.rip = mapping.address() +
                      FindPortableVdsoOffset(GetVdsoImage(), registers.rip - mapping.address());
      thread.set_registers(&registers, sizeof registers);
    }
  }
}

}  // namespace flockfork
