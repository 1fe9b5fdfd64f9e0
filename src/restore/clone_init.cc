// The init process of a clone's PID namespace: a static program without a C library, embedded in
// the daemon. Its child has an almost empty address space, and becomes the guest.

#include <fcntl.h>
#include <linux/io_uring.h>
#include <linux/keyctl.h>
#include <linux/sched.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "process/raw_syscall.h"
#include "restore/init_protocol.h"

asm(".text\nsyscall_instruction: syscall\nud2");
extern "C" const char syscall_instruction[];

namespace flockfork {
namespace {

using init_protocol::kExitPipeFd;
using init_protocol::kFuseSocketFd;
using init_protocol::kSocketFd;
using init_protocol::Step;

constexpr uint64_t kChildSignal = uint64_t{1} << (SIGCHLD - 1);

void SendReport(Step step, int64_t result) {
  static rusage usage;
  InvokeSyscall(SYS_getrusage, RUSAGE_CHILDREN, &usage);
  const int64_t cpu_us = (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1'000'000 +
                         usage.ru_utime.tv_usec + usage.ru_stime.tv_usec;
  const init_protocol::Report report{step, result, cpu_us, usage.ru_maxrss};
  InvokeSyscall(SYS_sendto, kSocketFd, &report, sizeof report, MSG_NOSIGNAL);
}

int64_t RequireSuccess(Step step, int64_t result) {
  if (result >= 0) return result;
  SendReport(step, result);
  ExitProcess(1);
}

void MountProcfs() {
  RequireSuccess(Step::kProcMount, InvokeSyscall(SYS_mount, "proc", "/proc", "proc",
                                                 MS_NOSUID | MS_NODEV | MS_NOEXEC, 0));
}

void CreateNamespaces() {
  InvokeSyscall(SYS_close, init_protocol::kReferenceRingFd);
  InvokeSyscall(SYS_close_range, kExitPipeFd + 1, ~0U, 0);
  InvokeSyscall(SYS_setsid);
  InvokeSyscall(SYS_chdir, "/");
  InvokeSyscall(SYS_prctl, PR_SET_NAME, "ff-init");
  InvokeSyscall(SYS_keyctl, KEYCTL_JOIN_SESSION_KEYRING, 0);  // Leaves the daemon's keyring.
  RequireSuccess(Step::kPrivateMounts, InvokeSyscall(SYS_mount, 0, "/", 0, MS_REC | MS_SLAVE, 0));
  MountProcfs();
  static io_uring_params ring_parameters;  // The result is kReferenceRingFd.
  RequireSuccess(Step::kReferenceRing,
                 InvokeSyscall(SYS_io_uring_setup, /*entries=*/1, &ring_parameters));
  // Only children enter the new time namespace, and its offsets can be set until the first does.
  RequireSuccess(Step::kTimeNamespace, InvokeSyscall(SYS_unshare, CLONE_NEWTIME));
  SendReport(Step::kTimeNamespace, 0);
}

// Makes the namespace number its next tasks from `pid` on. They would otherwise have the same IDs
// in every clone.
void SetLastPid(int32_t pid) {
  char digits[10];
  size_t start = sizeof digits;
  for (; pid > 0; pid /= 10) digits[--start] = static_cast<char>('0' + pid % 10);
  const int64_t fd = RequireSuccess(
      Step::kLastPid, InvokeSyscall(SYS_open, "/proc/sys/kernel/ns_last_pid", O_WRONLY));
  RequireSuccess(Step::kLastPid,
                 InvokeSyscall(SYS_write, fd, digits + start, sizeof digits - start));
  InvokeSyscall(SYS_close, fd);
}

// Returns the attached descriptor, or -1.
int ReceiveGuestRequest(init_protocol::GuestRequest& request) {
  static struct {
    char header[sizeof(cmsghdr)];
    int fd;
  } control;
  static msghdr message;
  static iovec payload;
  payload = {&request, sizeof request};
  message.msg_iov = &payload;
  message.msg_iovlen = 1;
  message.msg_control = &control;
  message.msg_controllen = sizeof control;
  if (InvokeSyscall(SYS_recvmsg, kSocketFd, &message, MSG_WAITALL) != sizeof request ||
      (message.msg_flags & MSG_CTRUNC) != 0) {
    ExitProcess(0);
  }
  return message.msg_controllen == 0 ? -1 : control.fd;
}

// Makes the next child start in a further PID namespace, which belongs to a new user namespace.
// Only a process with one thread can enter a user namespace, and it can then choose the IDs of its
// threads only in a PID namespace that belongs to it.
void NestPidNamespace() {
  // The guest can have every capability in that user namespace. To access a process that is not
  // dumpable, it would need them in the namespace in which the program was executed.
  InvokeSyscall(SYS_prctl, PR_SET_DUMPABLE, 0);
  static int pidfd;
  if (RequireSuccess(Step::kUserNamespace,
                     InvokeSyscall(SYS_clone, CLONE_NEWUSER | CLONE_NEWPID | CLONE_PIDFD | SIGCHLD,
                                   0, &pidfd)) == 0) {
    InvokeSyscall(SYS_close_range, 0, ~0U, 0);
    while (true) {
      if (InvokeSyscall(SYS_wait4, -1, 0, __WALL) < 0) {
        InvokeSyscall(SYS_rt_sigtimedwait, &kChildSignal, 0, 0, sizeof kChildSignal);
      }
    }
  }
  RequireSuccess(Step::kUserNamespace, InvokeSyscall(SYS_setns, pidfd, CLONE_NEWPID));
  InvokeSyscall(SYS_close, pidfd);
}

// Init stays in the daemon's cgroup, so the guest's load cannot delay the end of the namespace.
int32_t CreateGuestProcess() {
  static init_protocol::GuestRequest request;
  static clone_args arguments;
  if (const int cgroup_fd = ReceiveGuestRequest(request); cgroup_fd >= 0) {
    arguments.flags = CLONE_INTO_CGROUP;
    arguments.cgroup = cgroup_fd;
  }
  if (request.has_network_namespace != 0) {  // The guest can read /proc/1/net.
    RequireSuccess(Step::kNetworkNamespace, InvokeSyscall(SYS_unshare, CLONE_NEWNET));
  }
  if (request.has_user_namespace != 0) NestPidNamespace();
  arguments.exit_signal = SIGCHLD;
  arguments.set_tid = reinterpret_cast<uint64_t>(&request.pid);
  arguments.set_tid_size = 1;
  const int64_t child_pid =
      RequireSuccess(Step::kGuestProcess, InvokeSyscall(SYS_clone3, &arguments, sizeof arguments));
  if (arguments.cgroup != 0) InvokeSyscall(SYS_close, arguments.cgroup);
  if (child_pid != 0) return static_cast<int32_t>(child_pid);
  InvokeSyscall(SYS_close_range, kFuseSocketFd, kExitPipeFd, 0);
  if (request.has_user_namespace != 0) MountProcfs();
  SetLastPid(request.last_pid);
  SendReport(Step::kGuestProcess, reinterpret_cast<int64_t>(syscall_instruction));
  while (true) InvokeSyscall(SYS_pause);
}

// If this process gets SIGKILL, it closes its files before it kills the namespace. The kernel frees
// a ring's files only after an RCU grace period, so the pending FUSE requests fail that much later.
void DelayFuseSocketRelease() {
  static io_uring_params ring_parameters;
  const int64_t ring_fd = InvokeSyscall(SYS_io_uring_setup, /*entries=*/1, &ring_parameters);
  InvokeSyscall(SYS_io_uring_register, ring_fd, IORING_REGISTER_FILES, &kFuseSocketFd, /*count=*/1);
}

// Reaps the namespace's orphans until the daemon exits or closes the socket, which ends the
// namespace.
void ReapChildren(int32_t guest_pid) {
  const auto signal_fd = static_cast<int>(RequireSuccess(
      Step::kGuestExit,
      InvokeSyscall(SYS_signalfd4, -1, &kChildSignal, sizeof kChildSignal, SFD_NONBLOCK)));
  DelayFuseSocketRelease();
  pollfd entries[3] = {{kSocketFd, POLLRDHUP, 0}, {kExitPipeFd, 0, 0}, {signal_fd, POLLIN, 0}};
  while (entries[0].revents == 0 && entries[1].revents == 0) {
    static signalfd_siginfo signal;
    InvokeSyscall(SYS_read, signal_fd, &signal, sizeof signal);
    int status = 0;
    for (int64_t pid = 0; (pid = InvokeSyscall(SYS_wait4, -1, &status, WNOHANG | __WALL)) > 0;) {
      if (pid == guest_pid) SendReport(Step::kGuestExit, status);
    }
    InvokeSyscall(SYS_poll, entries, 3, -1);
  }
  // The exit would close the reference ring and /dev/fuse before it kills the namespace.
  InvokeSyscall(SYS_kill, -1, SIGKILL);
}

}  // namespace
}  // namespace flockfork

// The daemon starts the program with all signals blocked.
extern "C" [[noreturn, gnu::force_align_arg_pointer]] void RunInit() {
  flockfork::CreateNamespaces();
  flockfork::ReapChildren(flockfork::CreateGuestProcess());
  flockfork::ExitProcess(0);
}
