#include "system/private_descriptors.h"

#include <absl/synchronization/mutex.h>
#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <future>
#include <thread>

#include "system/procfs.h"

namespace flockfork {

bool IsolateDescriptors(std::vector<int> kept_fds) {
  kept_fds.push_back(STDERR_FILENO);
  std::ranges::sort(kept_fds);
  if (close_range(kept_fds.back() + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return false;
  for (int first_fd = STDERR_FILENO + 1; const int kept_fd : kept_fds) {
    if (first_fd < kept_fd) close_range(first_fd, kept_fd - 1, 0);
    first_fd = kept_fd + 1;
  }
  return true;
}

absl::StatusOr<int> GetProcessExitPipe() {
  struct ExitPipe {
    absl::Mutex mutex;
    pid_t pid ABSL_GUARDED_BY(mutex) = 0;
    UniqueFd read_end ABSL_GUARDED_BY(mutex);
  };
  static auto* const exit_pipe = new ExitPipe;
  const absl::MutexLock lock(&exit_pipe->mutex);
  if (exit_pipe->pid == getpid()) return exit_pipe->read_end.Get();
  std::promise<std::string> promise;
  std::future<std::string> path = promise.get_future();
  std::thread([promise = std::move(promise)]() mutable {
    pthread_setname_np(pthread_self(), "ff-exit-pipe");
    int fds[2] = {-1, -1};
    // ThreadSanitizer knows only one descriptor table, so it must not see this call.
    const bool has_pipe = IsolateDescriptors({}) && syscall(SYS_pipe, fds) == 0;
    promise.set_value(absl::StrCat("task/", gettid(), "/fd/", fds[0]));
    while (has_pipe) pause();
  }).detach();
  FF_ASSIGN_OR_RETURN(exit_pipe->read_end, OpenProcFile(getpid(), path.get(), O_RDONLY));
  exit_pipe->pid = getpid();
  return exit_pipe->read_end.Get();
}

}  // namespace flockfork
