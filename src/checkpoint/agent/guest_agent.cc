#include "checkpoint/agent/guest_agent.h"

#include <asm/prctl.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "base/page.h"
#include "base/socket_io.h"
#include "checkpoint/agent/agent_protocol.h"
#include "checkpoint/agent/trampolines.h"
#include "process/raw_clone.h"
#include "process/raw_syscall.h"

namespace flockfork {
namespace {

using agent_protocol::Command;
using agent_protocol::Opcode;

constexpr size_t kSnapshotStackBytes = size_t{64} << 10;
constexpr int kPrctlGetMdwe = 66;  // PR_GET_MDWE, from Linux 6.3 on.

// A failure is ignored. A daemon that has given up has queued kFinish and its reply before it
// closed the connection, and the agent must still consume the first so that its caller can read the
// second.
template <typename Message>
void SendMessage(int socket_fd, const Message& message) {
  SendAll(socket_fd, &message, sizeof message);
}

int64_t PopulateRange(uint64_t address, uint64_t size_bytes) {
  // The range can hold this code, which must stay executable.
  if (InvokeSyscall(SYS_madvise, address, size_bytes, MADV_POPULATE_READ) == 0) return 0;
  const int64_t error = InvokeSyscall(SYS_mprotect, address, size_bytes, PROT_READ);
  return error != 0 ? error : InvokeSyscall(SYS_madvise, address, size_bytes, MADV_POPULATE_READ);
}

int64_t ForkProbe() {
  const int64_t pid = InvokeSyscall(SYS_clone, SIGCHLD);
  if (pid != 0) return pid;
  pollfd daemon_exit{.fd = 0, .events = POLLRDHUP};
  InvokeSyscall(SYS_poll, &daemon_exit, 1, -1);
  ExitProcess(0);
}

[[gnu::noinline]] int64_t OpenReceivedPath(uint64_t size_bytes) {
  char path[PATH_MAX];
  InvokeSyscall(SYS_close, 1);
  if (size_bytes > sizeof path ||
      InvokeSyscall(SYS_recvfrom, 0, &path[0], size_bytes, MSG_WAITALL) <= 0) {
    ExitProcess(1);
  }
  return InvokeSyscall(SYS_openat, AT_FDCWD, &path[0], O_PATH | O_NOFOLLOW);
}

// Returns the attached descriptor, or -1. Ends the process if the daemon has closed the socket.
int ReceiveSnapshotCommand(Command& command) {
  iovec buffer{&command, sizeof command};
  alignas(cmsghdr) int control[CMSG_SPACE(sizeof(int)) / sizeof(int)];
  msghdr message;  // An initializer could become a call of memset.
  message.msg_name = nullptr;
  message.msg_namelen = 0;
  message.msg_iov = &buffer;
  message.msg_iovlen = 1;
  message.msg_control = &control[0];
  message.msg_controllen = sizeof control;
  int& attached_fd = control[sizeof(cmsghdr) / sizeof(int)] = -1;
  if (InvokeSyscall(SYS_recvmsg, 0, &message, MSG_WAITALL) != sizeof command) ExitProcess(0);
  return attached_fd;
}

void HoldPages(const Command& command, int pipe_fd) {
  const bool has_blocks = command.opcode == Opcode::kHoldBlocks;
  iovec buffers[agent_protocol::kMaxHeldBlockCount];
  for (uint64_t address = command.argument; iovec & buffer : buffers) {
    buffer.iov_base = reinterpret_cast<void*>(address);
    buffer.iov_len = has_blocks ? kPageSize : command.size_bytes;
    address += kHugePageSize;
  }
  InvokeSyscall(SYS_vmsplice, pipe_fd, &buffers[0],
                has_blocks ? command.size_bytes / kHugePageSize : 1, SPLICE_F_NONBLOCK);
  InvokeSyscall(SYS_close, pipe_fd);
}

int64_t WriteRange(const Command& command, int pipe_fd) {
  const int64_t result = InvokeSyscall(SYS_write, pipe_fd, command.argument, command.size_bytes);
  InvokeSyscall(SYS_close, pipe_fd);
  return result;
}

int64_t ExecuteSnapshotCommand(const Command& command, int pipe_fd) {
  switch (command.opcode) {
    case Opcode::kWriteRange:
      return WriteRange(command, pipe_fd);
    case Opcode::kPopulate:
      return PopulateRange(command.argument, command.size_bytes);
    case Opcode::kExcludeFromProbe:
      return InvokeSyscall(SYS_madvise, command.argument, command.size_bytes, MADV_DONTFORK);
    case Opcode::kOpenPath:
      return OpenReceivedPath(command.size_bytes);
    case Opcode::kForkProbe:
      return ForkProbe();
    default:
      return static_cast<int64_t>(command.argument);
  }
}

// The snapshot process. Its memory is the image, so it writes nothing but its own stack: no errno
// and no lazily bound symbol. It ends when the daemon closes `socket_fd`.
[[noreturn]] void RunSnapshotProcess(int socket_fd) {
  InvokeSyscall(SYS_setsid);
  InvokeSyscall(SYS_prctl, PR_SET_NAME, "ff-snapshot");
  InvokeSyscall(SYS_chdir, "/");
  InvokeSyscall(SYS_dup2, socket_fd, 0);
  InvokeSyscall(SYS_close_range, 1, ~0U, 0);
  Command command;
  int64_t probe_pid = 0;
  while (true) {
    const int pipe_fd = ReceiveSnapshotCommand(command);
    if (command.opcode == Opcode::kHoldPages || command.opcode == Opcode::kHoldBlocks) {
      HoldPages(command, pipe_fd);
      continue;
    }
    if (command.opcode == Opcode::kUnmap) {
      InvokeSyscall(SYS_munmap, command.argument, command.size_bytes);
      continue;
    }
    const int64_t answer = ExecuteSnapshotCommand(command, pipe_fd);
    InvokeSyscall(SYS_sendto, 0, &answer, sizeof answer, MSG_NOSIGNAL);
    if (probe_pid > 0) {
      InvokeSyscall(SYS_kill, probe_pid, SIGKILL);
      InvokeSyscall(SYS_wait4, probe_pid, 0, 0);
    }
    probe_pid = command.opcode == Opcode::kForkProbe ? answer : 0;
  }
}

// Runs in a short-lived child that shares the guest's memory, so that the snapshot is an orphan,
// which the guest's wait(2) cannot see, at the cost of one copy of the page tables. The exit code
// is an errno value.
int ForkSnapshotProcess(void* socket_fd) {
  const int fd = *static_cast<int*>(socket_fd);
  const int64_t pid = InvokeSyscall(SYS_clone, SIGCHLD);
  if (pid == 0) RunSnapshotProcess(fd);
  return pid < 0 ? static_cast<int>(-pid) : 0;
}

int64_t CreateSnapshot(int socket_fd) {
  if (socket_fd < 0) return -EMFILE;
  void* stack = mmap(nullptr, kSnapshotStackBytes, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  if (stack == MAP_FAILED) return -errno;
  int is_child_subreaper = 0;  // A subreaper would adopt the snapshot.
  prctl(PR_GET_CHILD_SUBREAPER, &is_child_subreaper);
  prctl(PR_SET_CHILD_SUBREAPER, 0);

  // Without an exit signal, the child raises no SIGCHLD.
  const pid_t pid = __clone(ForkSnapshotProcess, static_cast<char*>(stack) + kSnapshotStackBytes,
                            CLONE_VM | CLONE_FILES | CLONE_VFORK, &socket_fd);
  int status = 0;
  int64_t result = pid < 0 ? -errno : InvokeSyscall(SYS_wait4, pid, &status, __WCLONE);
  if (result > 0) result = WIFEXITED(status) ? -WEXITSTATUS(status) : -ECHILD;

  prctl(PR_SET_CHILD_SUBREAPER, is_child_subreaper);
  munmap(stack, kSnapshotStackBytes);
  return result;
}

// An exited child, which has the credentials and the Landlock domain of the calling thread. It has
// no exit signal, so the guest's wait(2) does not see it.
class PeerProcess {
 public:
  PeerProcess() {
    alignas(16) char stack[256];
    pid_ = std::max(0, __clone([](void* /*argument*/) { return 0; }, stack + sizeof stack,
                               CLONE_VM | CLONE_FILES | CLONE_VFORK, nullptr));
  }
  PeerProcess(const PeerProcess&) = delete;
  ~PeerProcess() {
    if (pid_ != 0) InvokeSyscall(SYS_wait4, pid_, 0, __WCLONE);
  }

  pid_t GetPid() const { return pid_; }

 private:
  pid_t pid_ = 0;
};

// An inaccessible page at a random address, which no other process has.
class MarkerPage {
 public:
  MarkerPage() {
    constexpr int kMaxAttemptCount = 16;
    constexpr uint64_t kAddressMask = (uint64_t{1} << 46) - kPageSize;
    for (int attempt = 0; attempt < kMaxAttemptCount && address_ <= 0; ++attempt) {
      uint64_t random_bits = 0;
      InvokeSyscall(SYS_getrandom, &random_bits, sizeof random_bits, 0);
      address_ = InvokeSyscall(SYS_mmap, random_bits & kAddressMask, kPageSize, PROT_NONE,
                               MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
    }
    if (address_ > 0) InvokeSyscall(SYS_madvise, address_, kPageSize, MADV_DONTFORK);
  }
  MarkerPage(const MarkerPage&) = delete;
  ~MarkerPage() {
    if (address_ > 0) InvokeSyscall(SYS_munmap, address_, kPageSize);
  }

  uint64_t GetAddress() const { return std::max<int64_t>(address_, 0); }

 private:
  int64_t address_ = 0;
};

agent_protocol::ProcessReport ReportState() {
  agent_protocol::ProcessReport report;
  for (int index = 0; index < kSignalCount; ++index) {
    InvokeSyscall(SYS_rt_sigaction, index + 1, 0, &report.signal_actions[index], sizeof(uint64_t));
  }
  for (int index = 0; index < kIntervalTimerCount; ++index) {
    InvokeSyscall(SYS_getitimer, index, &report.interval_timers[index]);
  }
  InvokeSyscall(SYS_clock_gettime, CLOCK_MONOTONIC, &report.monotonic_clock);
  InvokeSyscall(SYS_clock_gettime, CLOCK_BOOTTIME, &report.boot_clock);
  report.brk = InvokeSyscall(SYS_brk, 0);
  report.dumpable = prctl(PR_GET_DUMPABLE);
  prctl(PR_GET_CHILD_SUBREAPER, &report.is_child_subreaper);
  report.mdwe_flags = InvokeSyscall(SYS_prctl, kPrctlGetMdwe);
  report.thp_disable_flags = InvokeSyscall(SYS_prctl, PR_GET_THP_DISABLE);
  InvokeSyscall(SYS_arch_prctl, ARCH_GET_XCOMP_PERM, &report.xsave_permissions);
  return report;
}

void AnswerCommand(int connection_fd, const Command& command, int attached_fd) {
  switch (command.opcode) {
    case Opcode::kEcho:
      return SendMessage(connection_fd, command.argument);
    case Opcode::kReportState:
      return SendMessage(connection_fd, ReportState());
    case Opcode::kReportTimer: {
      itimerspec setting{};
      InvokeSyscall(SYS_timer_gettime, command.argument, &setting);
      return SendMessage(connection_fd, setting);
    }
    case Opcode::kCreateSnapshot:
      return SendMessage(connection_fd, CreateSnapshot(attached_fd));
    default:
      return;
  }
}

struct AgentContext {
  int connection_fd = -1;
  pid_t replaced_pid = 0;
  pid_t* tid_address = nullptr;  // The C library's copy of the thread ID, if that changes.
  void* jump_buffer[5] = {};
  volatile int64_t report_result = 0;  // Written between the setjmp and the longjmp.
};

// Until its report, a clone has only the resume pages: the code next to this function, the stack
// and the threads' control data. So this calls nothing. The other threads are still stopped.
[[noreturn, gnu::noinline, gnu::flatten]] void ResumeInClone(AgentContext& context) {
  if (context.tid_address != nullptr) {
    *context.tid_address = static_cast<pid_t>(InvokeSyscall(SYS_gettid));
  }
  const char report = agent_protocol::kCloneStarted;
  context.report_result =
      InvokeSyscall(SYS_sendto, context.connection_fd, &report, 1, MSG_NOSIGNAL);
  __builtin_longjmp(context.jump_buffer, 1);
}

int64_t ReadClockMs() {
  timespec now{};
  InvokeSyscall(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1'000'000;
}

// Returns false if the daemon has sent nothing by `deadline_ms` of ReadClockMs.
bool WaitForCommand(int connection_fd, int64_t deadline_ms) {
  pollfd entry{.fd = connection_fd, .events = POLLIN};
  int64_t result = -EINTR;
  while (result == -EINTR) {
    result = InvokeSyscall(SYS_poll, &entry, 1, std::max<int64_t>(deadline_ms - ReadClockMs(), 0));
  }
  return result != 0;
}

// Not inlined: a clone overwrites this frame, and needs that of the caller intact.
[[gnu::noinline]] int ServeCapture(AgentContext& context, int parent_userfaultfd, int timeout_ms) {
  const int64_t deadline_ms = ReadClockMs() + timeout_ms;
  const int connection_fd = context.connection_fd;
  // This kind needs no privilege.
  UniqueFd userfaultfd(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | UFFD_USER_MODE_ONLY)));
  const PeerProcess peer;
  const MarkerPage marker;
  const agent_protocol::Hello hello{
      .tid = static_cast<int32_t>(InvokeSyscall(SYS_gettid)),
      .pid = static_cast<int32_t>(InvokeSyscall(SYS_getpid)),
      .replaced_pid = context.replaced_pid,
      .connection_fd = connection_fd,
      .userfaultfd = userfaultfd.Get(),
      .peer_pid = peer.GetPid(),
      .parent_userfaultfd = parent_userfaultfd,
      .marker_address = marker.GetAddress(),
      .trampolines = GetTrampolines(),
      .resume_address = reinterpret_cast<uint64_t>(&ResumeInClone),
      .resume_argument = reinterpret_cast<uint64_t>(&context),
      .resume_stack_pointer = reinterpret_cast<uint64_t>(__builtin_frame_address(0)) - 8};
  SendMessage(connection_fd, agent_protocol::kVersion);
  SendMessage(connection_fd, hello);
  while (true) {
    if (timeout_ms >= 0 && !WaitForCommand(connection_fd, deadline_ms)) return -ETIMEDOUT;
    Command command;
    UniqueFd attached_fd;
    const int error = ReceiveAll(connection_fd, &command, sizeof command, &attached_fd);
    userfaultfd.Reset();
    if (error != 0 || command.opcode == Opcode::kFinish) return error;
    AnswerCommand(connection_fd, command, attached_fd.Get());
  }
}

}  // namespace

int RunCheckpointAgent(int connection_fd, AgentRole* role, int parent_userfaultfd, int timeout_ms,
                       pid_t replaced_pid) {
  AgentContext context{.connection_fd = connection_fd, .replaced_pid = replaced_pid};
  if (replaced_pid != 0 && prctl(PR_GET_TID_ADDRESS, &context.tid_address) != 0) return -errno;
  // The builtin needs no page of the C library, each of which would cost a clone a page fault.
  if (__builtin_setjmp(context.jump_buffer) == 0) {
    *role = AgentRole::kParent;
    return ServeCapture(context, parent_userfaultfd, timeout_ms);
  }
  *role = AgentRole::kClone;
  return context.report_result < 0 ? static_cast<int>(context.report_result) : 0;
}

}  // namespace flockfork
