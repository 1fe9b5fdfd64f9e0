#include "restore/process_restore.h"

#include <asm/prctl.h>
#include <fcntl.h>
#include <linux/membarrier.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>

#include "process/directory_identity.h"
#include "process/kernel_signals.h"
#include "process/kernel_time.h"
#include "process/mounts.h"
#include "process/xsave_area.h"
#include "protocol/view_inode.h"
#include "restore/credential_restore.h"
#include "restore/file_restore.h"
#include "restore/thread_restore.h"
#include "restore/timer_signals.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr int kPrctlSetMdwe = 65;  // PR_SET_MDWE, from Linux 6.3 on.

// Every relative path fails there with ENOENT, so no output goes to an unexpected directory. It is
// on a mount of its own, so that ".." leads to no file of the host.
absl::StatusOr<UniqueFd> CreateDeletedDirectory() {
  constexpr char kName[] = "flockfork";
  FF_ASSIGN_OR_RETURN(const UniqueFd root, CreateDetachedMount("tmpfs", {"mode=0555"}));
  mkdirat(root.Get(), kName, 0);
  UniqueFd directory(openat(root.Get(), kName, O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (fchmod(directory.Get(), 0111) != 0 || unlinkat(root.Get(), kName, AT_REMOVEDIR) != 0) {
    return MakeErrnoError("creating a deleted working directory failed");
  }
  return directory;
}

// A process can have a working directory below one that it cannot search, as after `sudo -u`. The
// daemon opens it for the clone, if it is the very directory that the parent has. Returns false if
// this host has another one, or if the parent cannot use it either.
absl::StatusOr<bool> EnterUnreachableDirectory(const proto::Descriptor& descriptor,
                                               Restorer& restorer, FdTable& fd_table,
                                               const ProcessView& view) {
  FF_ASSIGN_OR_RETURN(const UniqueFd root,
                      OpenProcFile(restorer.GetThreads()[0].GetTid(), "root", O_PATH));
  const absl::StatusOr<UniqueFd> directory =
      OpenWithoutLinks(root.Get(), descriptor.working_directory(), O_PATH | O_DIRECTORY);
  if (absl::IsPermissionDenied(directory.status())) {
    return AddContext(
        directory.status(),
        "neither the user nor flockforkd can reach the working directory on this host");
  }
  if (!directory.ok()) return false;
  const DirectoryIdentity identity = ReadDirectoryIdentity(directory->Get(), "");
  const bool is_private = view.IsPrivatePath(descriptor.working_directory());
  if (is_private ? GetComparableInode(identity.inode) !=
                       GetComparableInode(descriptor.working_directory_inode())
                 : identity != DirectoryIdentity{descriptor.working_directory_inode(),
                                                 descriptor.working_directory_birth_time_ns()}) {
    return false;
  }
  FF_ASSIGN_OR_RETURN(const int number, fd_table.SendFile(directory->Get()));
  restorer.GetProgram().AddOptionalCall(SYS_fchdir, number);
  FF_ASSIGN_OR_RETURN(const int64_t result, restorer.Run());
  fd_table.CloseNumber(number);
  if (result != 0 || is_private || identity.birth_time_ns != 0) return result == 0;
  return absl::PermissionDeniedError(
      absl::StrFormat("the user cannot search a directory above the working directory %s, whose "
                      "file system has no birth times to identify it",
                      descriptor.working_directory()));
}

absl::Status RestoreWorkingDirectory(const proto::Descriptor& descriptor, Restorer& restorer,
                                     FdTable& fd_table, const ProcessView& view,
                                     absl::FunctionRef<int()> get_missing_directory) {
  restorer.GetProgram().AddOptionalCall(SYS_chdir,
                                        restorer.PushString(descriptor.working_directory()));
  FF_ASSIGN_OR_RETURN(const int64_t result, restorer.Run());
  if (result == 0) return absl::OkStatus();
  if (result == -EIO || result == -ESTALE) {
    return absl::ErrnoToStatus(static_cast<int>(-result),
                               "cannot enter " + descriptor.working_directory());
  }
  if (result == -EACCES) {
    FF_ASSIGN_OR_RETURN(const bool has_entered,
                        EnterUnreachableDirectory(descriptor, restorer, fd_table, view));
    if (has_entered) return absl::OkStatus();
  }
  if (const int fd = get_missing_directory(); fd >= 0) {
    return fd_table.AddCallOnFile("fchdir", SYS_fchdir, fd);
  }
  FF_ASSIGN_OR_RETURN(const UniqueFd directory, CreateDeletedDirectory());
  return fd_table.AddCallOnFile("fchdir", SYS_fchdir, directory.Get());
}

prctl_mm_map DescribeBoundaries(const proto::AddressSpace& space, Restorer& restorer) {
  return {.start_code = space.start_code(),
          .end_code = space.end_code(),
          .start_data = space.start_data(),
          .end_data = space.end_data(),
          .start_brk = space.start_brk(),
          .brk = space.brk(),
          .start_stack = space.start_stack(),
          .arg_start = space.arg_start(),
          .arg_end = space.arg_end(),
          .env_start = space.env_start(),
          .env_end = space.env_end(),
          .auxv = reinterpret_cast<__u64*>(restorer.PushBytes(space.auxiliary_vector())),
          .auxv_size = static_cast<uint32_t>(space.auxiliary_vector().size()),
          .exe_fd = UINT32_MAX};
}

// Returns an invalid descriptor if the path does not lead to the parent's program any more.
absl::StatusOr<UniqueFd> OpenExecutable(const proto::Descriptor& descriptor, FdTable& fd_table,
                                        const ProcessView& view) {
  const std::string& path = descriptor.executable_path();
  const proto::FileIdentity& expected = descriptor.executable_identity();
  if (!view.IsPrivatePath(path)) return OpenSameFile(path, expected, fd_table);
  absl::StatusOr<UniqueFd> file = fd_table.OpenFile(path, O_RDONLY);
  if (absl::IsNotFound(file.status())) return UniqueFd();
  FF_RETURN_IF_ERROR(file.status());
  // An overlay has identifiers of its own. The identity of a container's program can be unknown.
  struct stat status {};
  const bool is_same =
      fstat(file->Get(), &status) == 0 &&
      (expected.ByteSizeLong() == 0 || ToNanoseconds(status.st_ctim) == expected.change_time_ns());
  return is_same ? *std::move(file) : UniqueFd();
}

absl::Status RestoreAddressSpace(const proto::Descriptor& descriptor, Restorer& restorer,
                                 FdTable& fd_table, const ProcessView& view) {
  FF_ASSIGN_OR_RETURN(const UniqueFd executable, OpenExecutable(descriptor, fd_table, view));
  SyscallProgram& program = restorer.GetProgram();
  RaiseCapabilities(descriptor.threads(0).credentials(), restorer, program);
  prctl_mm_map boundaries = DescribeBoundaries(descriptor.address_space(), restorer);
  program.AddCall("PR_SET_MM_MAP", SYS_prctl, PR_SET_MM, PR_SET_MM_MAP,
                  restorer.PushValue(boundaries), sizeof boundaries);
  if (!executable.IsValid()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const int number, fd_table.SendFile(executable.Get()));
  boundaries.exe_fd = number;
  program.AddOptionalCall(SYS_prctl, PR_SET_MM, PR_SET_MM_MAP, restorer.PushValue(boundaries),
                          sizeof boundaries);
  fd_table.CloseNumber(number);
  return absl::OkStatus();
}

// Default actions are set too, because the process inherits the signals that the daemon ignores.
void RestoreSignalActions(const proto::Descriptor& descriptor, Restorer& restorer) {
  std::array<KernelSignalAction, kSignalCount + 1> actions{};
  for (const proto::SignalAction& action : descriptor.signal_actions()) {
    actions.at(action.signal_number()) = {action.handler(), action.flags(), action.restorer(),
                                          action.mask()};
  }
  for (int number = 1; number <= kSignalCount; ++number) {
    if (number == SIGKILL || number == SIGSTOP) continue;
    restorer.GetProgram().AddCall("rt_sigaction", SYS_rt_sigaction, number,
                                  restorer.PushValue(actions[number]), 0, sizeof(uint64_t));
  }
}

// A limit above the daemon's hard limit is kept only if the daemon may raise it.
void RestoreResourceLimits(const proto::Descriptor& descriptor, Restorer& restorer) {
  SyscallProgram& program = restorer.GetProgram();
  for (int resource = 0; resource < descriptor.resource_limits_size(); ++resource) {
    rlimit own{};
    if (getrlimit(static_cast<__rlimit_resource>(resource), &own) != 0) continue;
    const proto::ResourceLimit& limit = descriptor.resource_limits(resource);
    const rlimit lowered{std::min(limit.soft(), own.rlim_max),
                         std::min(limit.hard(), own.rlim_max)};
    program.AddCall("setrlimit", SYS_setrlimit, resource, restorer.PushValue(lowered));
    if (limit.hard() == lowered.rlim_max) continue;
    program.AddOptionalCall(SYS_setrlimit, resource,
                            restorer.PushValue(rlimit{limit.soft(), limit.hard()}));
  }
}

// The kernel numbers a process's timers consecutively, so unused IDs are created and deleted.
void RestorePosixTimers(const proto::Descriptor& descriptor, Restorer& restorer) {
  SyscallProgram& program = restorer.GetProgram();
  const uint64_t id_address = restorer.PushValue(uint64_t{0});
  uint32_t next_id = 0;
  for (const proto::PosixTimer& timer : descriptor.posix_timers()) {
    sigevent event{.sigev_value = {.sival_ptr = reinterpret_cast<void*>(timer.signal_value())},
                   .sigev_signo = static_cast<int>(timer.signal_number()),
                   .sigev_notify = static_cast<int>(timer.notification())};
    event._sigev_un._tid = timer.target_tid();
    const uint64_t event_address = restorer.PushValue(event);
    for (; next_id <= timer.timer_id(); ++next_id) {
      program.AddCall("timer_create", SYS_timer_create, timer.clock_id(), event_address,
                      id_address);
      if (next_id < timer.timer_id()) program.AddCall("timer_delete", SYS_timer_delete, next_id);
    }
    itimerspec setting = ToItimerspec(timer.setting());
    // An expiration in the past queues the timer's own signal, and keeps the phase.
    const bool has_expired = HasPendingSignal(descriptor, timer);
    if (has_expired) setting.it_value = ToTimespec(GetLastExpirationNs(descriptor, timer));
    program.AddCall("timer_settime", SYS_timer_settime, timer.timer_id(),
                    has_expired ? TIMER_ABSTIME : 0, restorer.PushValue(setting), 0);
  }
}

void RestoreIntervalTimers(const proto::Descriptor& descriptor, Restorer& restorer) {
  const auto to_timeval = [](uint64_t nanoseconds) {
    const timespec time = ToTimespec(nanoseconds);
    return timeval{time.tv_sec, time.tv_nsec / 1000};
  };
  for (int which = 0; which < descriptor.interval_timers_size(); ++which) {
    const proto::TimerSetting& setting = descriptor.interval_timers(which);
    const itimerval timer{to_timeval(setting.interval_ns()), to_timeval(setting.remaining_ns())};
    restorer.GetProgram().AddCall("setitimer", SYS_setitimer, which, restorer.PushValue(timer), 0);
  }
}

}  // namespace

void EnableKernelFeatures(const proto::Descriptor& descriptor, SyscallProgram& program) {
  // Linux 6.1 cannot report a process's registrations. One that is not needed has no effect.
  for (const int command :
       {MEMBARRIER_CMD_REGISTER_GLOBAL_EXPEDITED, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED,
        MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED_SYNC_CORE,
        MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED_RSEQ}) {
    program.AddOptionalCall(SYS_membarrier, command, 0, 0);
  }
  // With --common-cpu-features, this host may lack AMX.
  if (descriptor.has_amx_permission()) {
    program.AddOptionalCall(SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, kAmxTileComponent);
  }
  // The lowest bit is the switch, and the others are options.
  if (const uint32_t flags = descriptor.thp_disable_flags(); flags != 0) {
    program.AddOptionalCall(SYS_prctl, PR_SET_THP_DISABLE, 1, flags & ~1U);
  }
}

absl::Status RestoreProcessState(const proto::Descriptor& descriptor, Restorer& restorer,
                                 FdTable& fd_table, const ProcessView& view,
                                 absl::FunctionRef<int()> get_missing_directory) {
  FF_RETURN_IF_ERROR(
      RestoreWorkingDirectory(descriptor, restorer, fd_table, view, get_missing_directory));
  FF_RETURN_IF_ERROR(RestoreAddressSpace(descriptor, restorer, fd_table, view));
  RestoreSignalActions(descriptor, restorer);
  RestoreResourceLimits(descriptor, restorer);
  SyscallProgram& program = restorer.GetProgram();
  program.AddCall("umask", SYS_umask, descriptor.umask());
  program.AddCall("PR_SET_CHILD_SUBREAPER", SYS_prctl, PR_SET_CHILD_SUBREAPER,
                  descriptor.is_child_subreaper());
  return absl::OkStatus();
}

void FinishProcessState(const proto::Descriptor& descriptor, Restorer& restorer) {
  SyscallProgram& program = restorer.GetProgram();
  program.AddCall("PR_SET_DUMPABLE", SYS_prctl, PR_SET_DUMPABLE, descriptor.is_dumpable());
  if (descriptor.mdwe_flags() != 0) {
    program.AddCall("PR_SET_MDWE", SYS_prctl, kPrctlSetMdwe, descriptor.mdwe_flags());
  }
  // A read of /proc/PID/cmdline or environ does not wait for missing pages.
  const proto::AddressSpace& space = descriptor.address_space();
  const uint64_t arguments_start = RoundDown(space.arg_start(), kPageSize);
  program.AddOptionalCall(SYS_madvise, arguments_start, space.env_end() - arguments_start,
                          MADV_POPULATE_READ);
  for (const std::string& signal : descriptor.pending_signals()) {
    if (IsQueuedByTimer(descriptor, signal)) continue;
    program.AddCall("rt_sigqueueinfo", SYS_rt_sigqueueinfo, descriptor.threads(0).tid(),
                    GetSignalNumber(signal), restorer.PushBytes(signal));
  }
  RestorePosixTimers(descriptor, restorer);
  RestoreIntervalTimers(descriptor, restorer);
}

}  // namespace flockfork
