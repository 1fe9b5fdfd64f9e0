#include "checkpoint/threads/tracer_threads.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "base/status.h"
#include "base/time.h"
#include "process/raw_clone.h"
#include "process/raw_syscall.h"

namespace flockfork {
namespace {

constexpr size_t kTracerStackBytes = size_t{512} << 10;

struct TracerArguments {
  const std::function<void()>& run;
  pid_t daemon_pid;
};

int RunTracerProcess(void* opaque_arguments) {
  const auto& arguments = *static_cast<const TracerArguments*>(opaque_arguments);
  const uint64_t stop_signals = uint64_t{1} << (SIGTSTP - 1) | uint64_t{1} << (SIGTTOU - 1);
  InvokeSyscall(SYS_rt_sigprocmask, SIG_BLOCK, &stop_signals, nullptr, sizeof stop_signals);

  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() == arguments.daemon_pid) arguments.run();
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

void RunInTracerProcess(const std::function<void()>& run) {
  // The child uses this thread's stack and thread-local storage, as after vfork(2).
  alignas(16) std::array<std::byte, kTracerStackBytes> stack;  // NOLINT(*-member-init)
  TracerArguments arguments{run, getpid()};
  const pid_t pid = __clone(RunTracerProcess, stack.data() + stack.size(),
                            CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_VFORK, &arguments);
  if (pid < 0) return run();
  int status = 0;
  // A killed child can have left any lock of the daemon held.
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
