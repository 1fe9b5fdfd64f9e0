#include "restore/confinement/clone_namespace.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>

#include "base/fd_wait.h"
#include "base/pidfd.h"
#include "base/text_file.h"
#include "process/kernel_time.h"
#include "process/process_socket.h"
#include "process/raw_syscall.h"
#include "restore/init_protocol.h"
#include "restore/process_id.h"
#include "system/private_descriptors.h"
#include "system/procfs.h"

extern "C" const char flockfork_init_start[], flockfork_init_end[];

namespace flockfork {
namespace {

using init_protocol::Report;

constexpr Duration kInitTimeout = 30s;
constexpr Duration kKillTimeout = 5s;

constexpr const char* kStepNames[] = {"making the clone's mounts private",
                                      "mounting /proc for the clone",
                                      "creating a time namespace",
                                      "creating a user namespace (check user.max_user_namespaces)",
                                      "creating a network namespace",
                                      "io_uring_setup (kernel.io_uring_disabled must not be 2)",
                                      "writing kernel.ns_last_pid",
                                      "creating the clone's process",
                                      "waiting for the guest"};

absl::Status CheckReport(const Report& report) {
  if (report.result >= 0) return absl::OkStatus();
  return absl::ErrnoToStatus(static_cast<int>(-report.result),
                             absl::StrCat(kStepNames[static_cast<int>(report.step)], " failed"));
}

absl::StatusOr<UniqueFd> CreateInitProgram() {
  UniqueFd program(memfd_create("ff-init", MFD_CLOEXEC));
  const ssize_t size_bytes = flockfork_init_end - flockfork_init_start;
  if (!program.IsValid() || write(program.Get(), flockfork_init_start, size_bytes) != size_bytes) {
    return MakeErrnoError("writing the clone's init program to a memfd failed");
  }
  return program;
}

struct SpawnArguments {
  int program_fd = -1;
  int socket_fd = -1;
  int fuse_socket_fd = -1;
  int exit_pipe_fd = -1;
  int64_t error = 0;
};

// Runs in the daemon's memory, like a child of vfork(2).
__attribute__((no_sanitize("address", "thread"))) int ExecuteInit(void* opaque_arguments) {
  auto& arguments = *static_cast<SpawnArguments*>(opaque_arguments);
  static const char* const kArgumentList[] = {"ff-init", nullptr};
  InvokeSyscall(SYS_dup2, arguments.socket_fd, init_protocol::kSocketFd);
  InvokeSyscall(SYS_dup2, arguments.fuse_socket_fd, init_protocol::kFuseSocketFd);
  // The program may have the pipe's number, and init closes this one first.
  const int64_t program_fd =
      InvokeSyscall(SYS_dup2, arguments.program_fd, init_protocol::kReferenceRingFd);
  InvokeSyscall(SYS_dup2, arguments.exit_pipe_fd, init_protocol::kExitPipeFd);
  InvokeSyscall(SYS_fcntl, init_protocol::kExitPipeFd, F_SETFD, 0);
  arguments.error =
      InvokeSyscall(SYS_execveat, program_fd, "", kArgumentList, &kArgumentList[1], AT_EMPTY_PATH);
  return 1;
}

}  // namespace

absl::StatusOr<std::unique_ptr<CloneNamespace>> CloneNamespace::Create() {
  std::unique_ptr<CloneNamespace> clone_namespace(new CloneNamespace);
  FF_RETURN_IF_ERROR(clone_namespace->StartInit());
  FF_ASSIGN_OR_RETURN(const auto report, ReceiveMessage<Report>(clone_namespace->GetSocket(),
                                                                Clock::now() + kInitTimeout));
  FF_RETURN_IF_ERROR(CheckReport(report));
  return clone_namespace;
}

absl::Status CloneNamespace::StartInit() {
  FF_ASSIGN_OR_RETURN(const UniqueFd program, CreateInitProgram());
  FF_ASSIGN_OR_RETURN(SocketPair sockets, CreateProcessSocketPair());
  FF_ASSIGN_OR_RETURN(SocketPair fuse_sockets, CreateProcessSocketPair());
  FF_ASSIGN_OR_RETURN(const int exit_pipe_fd, GetProcessExitPipe());
  SpawnArguments arguments{.program_fd = program.Get(),
                           .socket_fd = sockets.remote.Get(),
                           .fuse_socket_fd = fuse_sockets.remote.Get(),
                           .exit_pipe_fd = exit_pipe_fd};
  std::vector<std::byte> stack(size_t{64} << 10);

  // The C library would leave the signals that it uses itself unblocked.
  const uint64_t all_signals = UINT64_MAX;
  uint64_t previous_mask = 0;
  InvokeSyscall(SYS_rt_sigprocmask, SIG_SETMASK, &all_signals, &previous_mask, sizeof(uint64_t));
  int pidfd = -1;
  init_pid_ = clone(ExecuteInit, stack.data() + stack.size(),
                    CLONE_VM | CLONE_VFORK | CLONE_NEWPID | CLONE_NEWNS | CLONE_PIDFD | SIGCHLD,
                    &arguments, &pidfd);
  InvokeSyscall(SYS_rt_sigprocmask, SIG_SETMASK, &previous_mask, nullptr, sizeof(uint64_t));
  if (init_pid_ < 0) {
    return MakeErrnoError("creating the clone's namespaces failed; flockforkd needs CAP_SYS_ADMIN");
  }
  init_pidfd_.Reset(pidfd);
  socket_ = std::move(sockets.local);
  fuse_socket_ = std::move(fuse_sockets.local);
  // The file stays a guest's /proc/self/exe if this host lacks its program. Executing that must
  // fail, and not run init.
  if (fchmod(program.Get(), 0) != 0) return MakeErrnoError("fchmod of the clone's init failed");
  if (arguments.error == 0) return absl::OkStatus();
  return absl::ErrnoToStatus(static_cast<int>(-arguments.error),
                             "executing the clone's init failed; check vm.memfd_noexec");
}

CloneNamespace::~CloneNamespace() {
  if (!init_pidfd_.IsValid()) return;
  Kill();
  siginfo_t exit_information{};
  TEMP_FAILURE_RETRY(waitid(P_PIDFD, init_pidfd_.Get(), &exit_information, WEXITED));
}

absl::Status CloneNamespace::SetClocks(const proto::Descriptor& descriptor) const {
  // The new namespace starts with the daemon's offsets: "monotonic 0 0 boottime 0 0".
  FF_ASSIGN_OR_RETURN(const std::string text, ReadProcFile(init_pid_, "timens_offsets"));
  const std::vector<absl::string_view> words = SplitWords(text);
  const auto format_offset = [&](clockid_t clock, size_t word_index, int64_t target_ns) {
    timespec now{};
    clock_gettime(clock, &now);
    const int64_t offset_ns =
        target_ns - ToNanoseconds(now) +
        ToNanoseconds(timespec{static_cast<time_t>(ParseNumber(GetWord(words, word_index))),
                               static_cast<int64_t>(ParseNumber(GetWord(words, word_index + 1)))});
    const int64_t fraction_ns =
        (offset_ns % kNanosecondsPerSecond + kNanosecondsPerSecond) % kNanosecondsPerSecond;
    return absl::StrCat(clock, " ", (offset_ns - fraction_ns) / kNanosecondsPerSecond, " ",
                        fraction_ns, "\n");
  };
  // The coarse clocks lag by up to a tick, so without a margin they could step back in the clone.
  constexpr int64_t kMarginNs = 10'000'000;
  return WriteTextFile(
      absl::StrCat("/proc/", init_pid_, "/timens_offsets"),
      format_offset(CLOCK_MONOTONIC, 1, descriptor.monotonic_clock_ns() + kMarginNs) +
          format_offset(CLOCK_BOOTTIME, 4, descriptor.boot_clock_ns() + kMarginNs));
}

absl::StatusOr<CloneNamespace::EmptyProcess> CloneNamespace::CreateGuestProcess(
    const proto::Descriptor& descriptor, int cgroup_fd, TimePoint deadline,
    const ProcessIdIndex& index) {
  FF_RETURN_IF_ERROR(SetClocks(descriptor));
  // The guest must not inherit the daemon's protection from the out-of-memory killer. Lowering the
  // value may be forbidden, which is harmless.
  WriteTextFile(absl::StrCat("/proc/", init_pid_, "/oom_score_adj"), "0").IgnoreError();
  FF_ASSIGN_OR_RETURN(const pid_t last_pid, SelectLastPid(descriptor, index));
  const init_protocol::GuestRequest request{
      descriptor.threads(0).tid(), last_pid, descriptor.confinement().has_user_namespace() ? 1 : 0,
      (descriptor.confinement().namespace_flags() & CLONE_NEWNET) != 0 ? 1 : 0};
  FF_RETURN_IF_ERROR(SendToProcess(socket_.Get(), &request, sizeof request, cgroup_fd));
  Report report{};
  FF_ASSIGN_OR_RETURN(const pid_t pid,
                      ReceiveFromProcess(socket_.Get(), &report, sizeof report, deadline));
  FF_RETURN_IF_ERROR(CheckReport(report));
  if (report.step != init_protocol::Step::kGuestProcess) {
    return absl::AbortedError("the clone was killed");
  }
  return EmptyProcess{.pid = pid, .syscall_address = static_cast<uint64_t>(report.result)};
}

absl::Status CloneNamespace::HoldFuseDevice(int fd) const {
  return SendToProcess(fuse_socket_.Get(), "", 1, fd);
}

void CloneNamespace::Kill() const { KillProcess(init_pidfd_.Get()); }

// A killed init closes its socket before it kills the namespace. One that sees the end of the
// stream does so afterwards.
void CloneNamespace::KillAndWaitForSignals() const {
  shutdown(socket_.Get(), SHUT_WR);
  WaitForFdEvents(socket_.Get(), POLLRDHUP, Clock::now() + kKillTimeout);
  Kill();
}

GuestExit CloneNamespace::WaitForGuest() const {
  // Without a report, init was killed, and the kernel kills the namespace with it.
  const auto report = ReceiveMessage<Report>(socket_.Get(), TimePoint::max());
  if (!report.ok() || report->result < 0) return {.wait_status = SIGKILL};
  return {.wait_status = static_cast<int>(report->result),
          .cpu_us = static_cast<uint64_t>(report->cpu_us),
          .max_resident_bytes = static_cast<uint64_t>(report->max_resident_kib) << 10};
}

}  // namespace flockfork
