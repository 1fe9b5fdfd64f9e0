#include "restore/splice_helper.h"

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/sched.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "base/file_io.h"
#include "base/pidfd.h"
#include "base/socket_pair.h"
#include "restore/credential_restore.h"
#include "restore/process_id.h"

extern "C" const std::byte flockfork_splice_helper_start[], flockfork_splice_helper_end[];

namespace flockfork {
namespace {

// The guest can take the helper over, and must not escape its own resource limits by that.
constexpr std::array<sock_filter, 9> kSeccompFilter = {{
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, arch)),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AUDIT_ARCH_X86_64, 0, 5),
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_read, 4, 0),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_write, 3, 0),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_vmsplice, 2, 0),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_exit, 1, 0),
    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
}};

// Returns the address of the code page, which the buffer page follows.
absl::StatusOr<uint64_t> MapHelperPages(Restorer& restorer, FdTable& fd_table) {
  const UniqueFd file(memfd_create(kSpliceHelperFileName, MFD_CLOEXEC));
  if (!file.IsValid() || ftruncate(file.Get(), 2 * kPageSize) != 0) {
    return MakeErrnoError("creating the splice helper's memory file failed");
  }
  FF_RETURN_IF_ERROR(
      WriteFully(file.Get(), {flockfork_splice_helper_start, flockfork_splice_helper_end}));
  FF_ASSIGN_OR_RETURN(const int number, fd_table.SendFile(file.Get()));
  SyscallProgram& program = restorer.GetProgram();
  program.AddCall("mmap", SYS_mmap, 0, 2 * kPageSize, PROT_READ | PROT_EXEC, MAP_PRIVATE, number,
                  0);
  FF_ASSIGN_OR_RETURN(const int64_t address, restorer.Run());
  fd_table.CloseNumber(number);
  program.AddCall("mprotect", SYS_mprotect, address + kPageSize, kPageSize, PROT_READ | PROT_WRITE);
  program.AddOptionalCall(kSyscallMseal, address, 2 * kPageSize, 0);
  return address;
}

// The helper must never have more privileges than the guest, and no other user may read the guest's
// memory through it. So it has the guest's credentials, unless the guest has privileges to drop.
// Then it has none, and two different user IDs, both of which a tracer would need to have.
proto::Credentials ChooseHelperCredentials(const proto::Credentials& guest) {
  const auto is_constant = [](const auto& ids) {
    return std::ranges::count(ids, ids[0]) == ids.size();
  };
  if (guest.permitted_capabilities() == 0 && is_constant(guest.user_ids()) &&
      is_constant(guest.group_ids())) {
    return guest;
  }
  constexpr uint32_t kNobodyId = 65534;
  constexpr uint32_t kReservedId = 65533;
  proto::Credentials credentials;
  for (const uint32_t uid : {kNobodyId, kReservedId, kReservedId, kReservedId}) {
    credentials.add_user_ids(uid);
    credentials.add_group_ids(kNobodyId);
  }
  return credentials;
}

SyscallProgram MakeSetupProgram(const proto::Thread& guest, int socket_number, int pipe_number,
                                Restorer& restorer) {
  SyscallProgram program;
  // The pipe's number is the higher one, so the first call cannot replace it.
  program.AddCall("dup2", SYS_dup2, socket_number, 0);
  program.AddCall("dup2", SYS_dup2, pipe_number, 1);
  program.AddCall("close_range", SYS_close_range, 2, ~0U, 0);
  program.AddCall("PR_SET_NAME", SYS_prctl, PR_SET_NAME, restorer.PushString("ff-splice"));
  program.AddCall("setrlimit", SYS_setrlimit, RLIMIT_CORE, restorer.PushValue(rlimit{}));
  program.AddOptionalCall(SYS_setpriority, PRIO_PROCESS, 0, guest.nice());
  const proto::Credentials credentials = ChooseHelperCredentials(guest.credentials());
  AssumeIdentity(credentials, restorer, program);
  // The restore still runs as root in this address space. Its last step sets the guest's value.
  program.AddCall("PR_SET_DUMPABLE", SYS_prctl, PR_SET_DUMPABLE, 0);
  DropPrivileges(credentials, restorer, program);
  program.AddCall("PR_SET_NO_NEW_PRIVS", SYS_prctl, PR_SET_NO_NEW_PRIVS, 1);
  return program;
}

Syscall MakeSeccompCall(Restorer& restorer) {
  const sock_fprog filter{kSeccompFilter.size(),
                          reinterpret_cast<sock_filter*>(restorer.PushValue(kSeccompFilter))};
  return {SYS_seccomp, {SECCOMP_SET_MODE_FILTER, 0, restorer.PushValue(filter)}};
}

}  // namespace

absl::StatusOr<SpliceHelper> StartSpliceHelper(const proto::Descriptor& descriptor,
                                               Restorer& restorer, FdTable& fd_table) {
  FF_ASSIGN_OR_RETURN(const uint64_t code_address, MapHelperPages(restorer, fd_table));
  SpliceHelper helper{.inner_pid = FindUnusedPid(descriptor, /*min_pid=*/2)};
  FF_ASSIGN_OR_RETURN(SocketPair sockets, CreateSocketPair(SOCK_SEQPACKET));
  helper.socket = std::move(sockets.local);
  std::array<int, 2> fds{};
  if (pipe2(fds.data(), O_CLOEXEC) != 0)
    return MakeErrnoError("pipe2 for the splice helper failed");
  helper.pipe.Reset(fds[0]);
  const UniqueFd remote_pipe(fds[1]);

  FF_ASSIGN_OR_RETURN(const int socket_number, fd_table.SendFile(sockets.remote.Get()));
  FF_ASSIGN_OR_RETURN(const int pipe_number, fd_table.SendFile(remote_pipe.Get()));
  // As a child of the namespace's init process it is out of reach of the guest's wait(2).
  restorer.AddCloneCall(CLONE_VM | CLONE_PARENT, helper.inner_pid);
  fd_table.CloseNumber(socket_number);
  fd_table.CloseNumber(pipe_number);
  FF_RETURN_IF_ERROR(restorer.Run().status());

  helper.pid = restorer.GetThreads().back().GetTid();
  FF_ASSIGN_OR_RETURN(helper.pidfd, OpenPidfd(helper.pid));
  FF_RETURN_IF_ERROR(restorer.DetachLastThread(
      MakeSetupProgram(descriptor.threads(0), socket_number, pipe_number, restorer),
      MakeSeccompCall(restorer), code_address));
  return helper;
}

}  // namespace flockfork
