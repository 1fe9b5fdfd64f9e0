#include "checkpoint/confinement/snapshot_checks.h"

#include <sched.h>
#include <sys/syscall.h>

#include "checkpoint/confinement/confinement.h"
#include "checkpoint/confinement/landlock.h"
#include "checkpoint/refusal.h"

namespace flockfork {
namespace {

// The limit can be that of any enclosing namespace. The call creates no process: the kernel checks
// the limit first, and later fails to store the pidfd.
absl::Status CheckUserNamespaceLimit(const Tracee& process, const user_regs_struct& registers,
                                     TimePoint deadline) {
  constexpr uint64_t kInvalidAddress = UINT64_MAX;
  const Syscall call{SYS_clone,
                     {CLONE_NEWUSER | CLONE_VM | CLONE_FILES | CLONE_PIDFD, 0, kInvalidAddress}};
  FF_ASSIGN_OR_RETURN(const int64_t result, process.InjectSyscall(registers, call, deadline));
  if (result != -ENOSPC) return absl::OkStatus();
  return MakeRefusal(
      "the process may not create user namespaces, and its clone could; replace --disable-userns "
      "or "
      "user.max_user_namespaces with a seccomp filter");
}

}  // namespace

absl::Status CheckSnapshotConfinement(const PeerIdentity& guest,
                                      const proto::Descriptor& descriptor, pid_t snapshot_pid,
                                      uint64_t syscall_address, TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const Tracee snapshot, Tracee::Seize(snapshot_pid, PTRACE_O_EXITKILL));
  FF_RETURN_IF_ERROR(snapshot.Interrupt());
  FF_RETURN_IF_ERROR(snapshot.WaitForInterrupt(deadline));
  // The guest chose `syscall_address`, so this is repeated now that the process cannot exec.
  FF_RETURN_IF_ERROR(CheckSnapshotIdentity(guest, descriptor, snapshot_pid));
  FF_ASSIGN_OR_RETURN(const user_regs_struct original_registers, snapshot.GetRegisters());
  user_regs_struct registers = original_registers;
  registers.rip = syscall_address;
  FF_RETURN_IF_ERROR(CheckLandlock(snapshot, registers, deadline));
  if (descriptor.confinement().has_user_namespace()) {
    FF_RETURN_IF_ERROR(CheckUserNamespaceLimit(snapshot, registers, deadline));
  }
  FF_RETURN_IF_ERROR(snapshot.SetRegisters(original_registers));
  return snapshot.Detach();
}

}  // namespace flockfork
