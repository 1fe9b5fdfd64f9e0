#include "checkpoint/threads/tracer_threads.h"

#include <absl/strings/str_cat.h>
#include <absl/time/time.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <ctime>
#include <string>
#include <string_view>

#include "base/status.h"
#include "base/time.h"
#include "base/unique_fd.h"
#include "process/raw_clone.h"
#include "process/raw_syscall.h"

namespace flockfork {
namespace {

constexpr size_t kTracerStackBytes = size_t{512} << 10;

constexpr Duration kWatchdogInterval = 500ms;

struct TracerArguments {
  const std::function<void()>& run;
  TimePoint deadline;
  pid_t daemon_pid = getpid();
  std::string daemon_stat_path = absl::StrCat("/proc/", daemon_pid, "/stat");
  std::atomic<bool> was_daemon_stopped = false;
};

// Async-signal-safe.
bool IsProcessStopped(const char* stat_path) {
  std::array<char, 64> buffer{};  // Holds the PID, the name in parentheses and the state.
  const UniqueFd file(open(stat_path, O_RDONLY | O_CLOEXEC));
  if (read(file.Get(), buffer.data(), buffer.size() - 1) <= 0) return false;
  const std::string_view text(buffer.data());
  const std::string_view state = text.substr(text.rfind(')') + 1);
  return state.starts_with(" T") || state.starts_with(" t");
}

// One observation does not suffice: a paused host can resume this process before the daemon.
void ExitIfDaemonStaysStopped(int /*signal_number*/, siginfo_t* information, void* /*context*/) {
  if (information->si_code != SI_TIMER) return;
  auto& arguments = *static_cast<TracerArguments*>(information->si_value.sival_ptr);
  const int saved_errno = errno;
  const bool is_stopped = IsProcessStopped(arguments.daemon_stat_path.c_str());
  if (arguments.was_daemon_stopped.exchange(is_stopped) && is_stopped) {
    InvokeSyscall(SYS_exit_group, EXIT_FAILURE);
  }
  errno = saved_errno;
}

// A stopped thread of the daemon can hold a lock that this process needs, such as one of malloc.
// The timer and the signal handler belong to this process alone.
void StartWatchdog(TracerArguments& arguments) {
  if (arguments.deadline == TimePoint::max()) return;
  struct sigaction action {};
  action.sa_sigaction = ExitIfDaemonStaysStopped;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  const uint64_t timer_signals = uint64_t{1} << (SIGALRM - 1);
  InvokeSyscall(SYS_rt_sigprocmask, SIG_UNBLOCK, &timer_signals, nullptr, sizeof timer_signals);
  sigevent event{.sigev_value = {.sival_ptr = &arguments},
                 .sigev_signo = SIGALRM,
                 .sigev_notify = SIGEV_SIGNAL};
  const Duration delay = std::max<Duration>(arguments.deadline - Clock::now(), 0s);
  const itimerspec times{.it_interval = absl::ToTimespec(absl::FromChrono(kWatchdogInterval)),
                         .it_value = absl::ToTimespec(absl::FromChrono(delay + kWatchdogInterval))};
  timer_t timer{};
  if (sigaction(SIGALRM, &action, nullptr) == 0 &&
      timer_create(CLOCK_MONOTONIC, &event, &timer) == 0) {
    timer_settime(timer, 0, &times, nullptr);
  }
}

int RunTracerProcess(void* opaque_arguments) {
  auto& arguments = *static_cast<TracerArguments*>(opaque_arguments);
  const uint64_t stop_signals = uint64_t{1} << (SIGTSTP - 1) | uint64_t{1} << (SIGTTOU - 1);
  InvokeSyscall(SYS_rt_sigprocmask, SIG_BLOCK, &stop_signals, nullptr, sizeof stop_signals);

  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != arguments.daemon_pid) return 0;
  StartWatchdog(arguments);
  arguments.run();
  return 0;
}

}  // namespace

TracerThread::TracerThread(std::function<void()> run)
    : thread_([this, run = std::move(run)] {
        tid_ = gettid();
        run();
      }) {}

TracerThread::~TracerThread() {
  thread_.join();
  while (tgkill(getpid(), tid_, 0) == 0) std::this_thread::sleep_for(10us);
}

void RunInTracerProcess(TimePoint deadline, const std::function<void()>& run) {
  // The child uses this thread's stack and thread-local storage, as after vfork(2).
  alignas(16) std::array<std::byte, kTracerStackBytes> stack;  // NOLINT(*-member-init)
  TracerArguments arguments{run, deadline};
  const pid_t pid = __clone(RunTracerProcess, stack.data() + stack.size(),
                            CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_VFORK, &arguments);
  if (pid < 0) return run();
  int status = 0;
  // A child that a signal or its watchdog has ended can have left any lock of the daemon held.
  FF_CHECK(TEMP_FAILURE_RETRY(waitpid(pid, &status, __WALL)) == pid && status == 0);
}

TracerGroup::TracerGroup(size_t tracer_count) {
  for (size_t index = 1; index < tracer_count; ++index) {
    workers_.push_back(std::make_unique<TracerThread>([this, index] { ServeTasks(index); }));
  }
}

TracerGroup::~TracerGroup() {
  const absl::MutexLock lock(&mutex_);
  task_ = nullptr;
  ++task_sequence_;
  task_started_.NotifyAll();
}

absl::Status TracerGroup::RunTask(const Task& task) {
  const absl::MutexLock lock(&mutex_);
  task_ = &task;
  ++task_sequence_;
  running_count_ = workers_.size();
  status_ = absl::OkStatus();
  mutex_.Unlock();
  task_started_.NotifyAll();
  absl::Status status = task(0);
  mutex_.Lock();
  task_finished_.WaitForCondition(
      mutex_, [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return running_count_ == 0; });
  status.Update(status_);
  return status;
}

void TracerGroup::ServeTasks(size_t tracer_index) {
  const absl::MutexLock lock(&mutex_);
  for (uint64_t sequence = 1;; ++sequence) {
    task_started_.WaitForCondition(
        mutex_, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return task_sequence_ == sequence; });
    const Task* task = task_;
    if (task == nullptr) return;
    mutex_.Unlock();
    const absl::Status status = (*task)(tracer_index);
    mutex_.Lock();
    status_.Update(status);
    if (--running_count_ == 0) task_finished_.NotifyOne();
  }
}

}  // namespace flockfork
