#include "process/remote_memory.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <array>

#include "base/fd_wait.h"
#include "base/pidfd.h"
#include "process/raw_clone.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

constexpr Duration kExitCheckInterval = 100ms;

struct RemoteRead {
  int64_t daemon_pid;
  int64_t tid;
  iovec local;
  iovec remote;
  int64_t result = 0;
};

// The reader shares the thread-local storage of a running thread, so it must use neither errno nor
// the state of a sanitizer, as InvokeSyscall does.
[[gnu::no_sanitize("address", "thread", "undefined")]] int64_t InvokeUninstrumentedSyscall(
    int64_t number, int64_t first, const void* second = nullptr, const iovec* remote = nullptr) {
  register const iovec* r10 asm("r10") = remote;
  register uint64_t r8 asm("r8") = 1;
  register uint64_t r9 asm("r9") = 0;
  asm volatile("syscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(uint64_t{1}), "r"(r10), "r"(r8), "r"(r9)
               : "rcx", "r11", "memory");
  return number;
}

[[gnu::no_sanitize("address", "thread", "undefined")]] int RunReader(void* argument) {
  auto& read = *static_cast<RemoteRead*>(argument);
  InvokeUninstrumentedSyscall(SYS_prctl, PR_SET_PDEATHSIG, reinterpret_cast<void*>(SIGKILL));
  if (InvokeUninstrumentedSyscall(SYS_getppid, 0) != read.daemon_pid) return 0;
  read.result =
      InvokeUninstrumentedSyscall(SYS_process_vm_readv, read.tid, &read.local, &read.remote);
  return 0;
}

// Unlike a pidfd, this also detects a zombie that its tracer has not reaped.
bool HasLeftAddressSpace(int process_directory_fd) {
  char byte = 0;
  return readlinkat(process_directory_fd, "exe", &byte, sizeof byte) < 0 &&
         (errno == ENOENT || errno == ESRCH);
}

}  // namespace

absl::StatusOr<size_t> ReadMemoryUntilExit(pid_t tid, uint64_t address,
                                           std::span<std::byte> destination) {
  FF_ASSIGN_OR_RETURN(const UniqueFd directory, OpenProcFile(tid, ".", O_PATH));
  RemoteRead read{getpid(),
                  tid,
                  {destination.data(), destination.size()},
                  {reinterpret_cast<void*>(address), destination.size()}};
  alignas(16) std::array<std::byte, 4096> stack{};
  sigset_t all_signals;
  sigset_t old_mask;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &old_mask);
  int raw_pidfd = -1;
  const pid_t pid = __clone(RunReader, stack.data() + stack.size(),
                            CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_PIDFD, &read, &raw_pidfd);
  pthread_sigmask(SIG_SETMASK, &old_mask, nullptr);
  if (pid < 0) return MakeErrnoError("cannot start a process that reads thread %d", tid);
  const UniqueFd pidfd(raw_pidfd);
  while (!WaitForFdEvents(pidfd.Get(), POLLIN, Clock::now() + kExitCheckInterval)) {
    if (HasLeftAddressSpace(directory.Get())) KillProcess(pidfd.Get());
  }
  TEMP_FAILURE_RETRY(waitpid(pid, nullptr, __WALL));
  return std::max<int64_t>(read.result, 0);
}

size_t ReadFetchedMemory(pid_t tid, uint64_t address, std::span<std::byte> destination) {
  const absl::StatusOr<UniqueFd> file = OpenProcFile(tid, "mem", O_RDONLY);
  if (!file.ok()) return 0;
  return std::max<ssize_t>(
      pread(file->Get(), destination.data(), destination.size(), static_cast<off_t>(address)), 0);
}

}  // namespace flockfork
