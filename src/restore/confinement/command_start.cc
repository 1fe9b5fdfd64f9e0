#include "restore/confinement/command_start.h"

#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "restore/credential_restore.h"

namespace flockfork {
namespace {

// Returns the address of a null-terminated array of pointers.
uint64_t PushStrings(const std::vector<std::string>& texts, Restorer& restorer) {
  std::vector<uint64_t> addresses(texts.size() + 1);
  for (size_t index = 0; index < texts.size(); ++index) {
    addresses[index] = restorer.PushString(texts[index]);
  }
  return restorer.PushBytes(
      {reinterpret_cast<const char*>(addresses.data()), addresses.size() * sizeof(uint64_t)});
}

}  // namespace

proto::Descriptor MakeCommandDescriptor(const proto::Descriptor& descriptor) {
  proto::Descriptor result;
  result.set_uid(descriptor.uid());
  result.set_monotonic_clock_ns(descriptor.monotonic_clock_ns());
  result.set_boot_clock_ns(descriptor.boot_clock_ns());
  result.set_working_directory_inode(descriptor.working_directory_inode());
  result.set_working_directory_birth_time_ns(descriptor.working_directory_birth_time_ns());
  *result.mutable_resource_limits() = descriptor.resource_limits();
  *result.mutable_confinement() = descriptor.confinement();
  *result.mutable_mounts() = descriptor.mounts();
  proto::Thread& thread = *result.add_threads();
  thread.set_tid(descriptor.threads(0).tid());
  *thread.mutable_credentials() = descriptor.threads(0).credentials();
  *thread.mutable_seccomp_filter_indexes() = descriptor.threads(0).seccomp_filter_indexes();
  for (const int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    result.add_open_files()->add_numbers()->set_fd(fd);
  }
  return result;
}

absl::Status EnterExecution(const proto::Descriptor& descriptor, const ProcessCommand& command,
                            Restorer& restorer) {
  SyscallProgram& program = restorer.GetProgram();
  DropPrivileges(descriptor.threads(0).credentials(), restorer, program);
  // Otherwise root would regain the capabilities that it has dropped.
  program.AddCall("PR_SET_NO_NEW_PRIVS", SYS_prctl, PR_SET_NO_NEW_PRIVS, 1);
  program.AddCall("close_range", SYS_close_range, STDERR_FILENO + 1, ~0U, 0);
  const uint64_t path_address = restorer.PushString(command.arguments.at(0));
  const uint64_t arguments_address = PushStrings(command.arguments, restorer);
  const uint64_t environment_address = PushStrings(command.environment, restorer);
  // Nothing could report a failure of execve(2) itself.
  program.AddCall("access", SYS_access, path_address, X_OK);
  FF_RETURN_IF_ERROR(AddContext(restorer.Run().status(), "cannot execute " + command.arguments[0]));

  const Tracee thread = restorer.GetThreads().front();
  FF_RETURN_IF_ERROR(restorer.StopAtSyscallEntry(thread));
  FF_ASSIGN_OR_RETURN(user_regs_struct registers, thread.GetRegisters());
  registers.orig_rax = SYS_execve;
  registers.rdi = path_address;
  registers.rsi = arguments_address;
  registers.rdx = environment_address;
  FF_RETURN_IF_ERROR(thread.SetRegisters(registers));
  return thread.SetSignalMask(0);
}

}  // namespace flockfork
