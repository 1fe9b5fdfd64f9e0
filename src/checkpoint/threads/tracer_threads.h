#pragma once

#include <absl/synchronization/mutex.h>

#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "base/condition_variable.h"
#include "base/status.h"

namespace flockfork {

// A thread whose exit detaches its tracees. The destructor waits for that, which happens later than
// the return of std::thread::join.
class TracerThread {
 public:
  explicit TracerThread(std::function<void()> run);
  TracerThread(const TracerThread&) = delete;
  ~TracerThread();

 private:
  pid_t tid_ = 0;
  std::thread thread_;
};

// Runs `run` in a child process that shares this one's memory and descriptors, while the calling
// thread waits. SIGSTOP to the daemon does not stop that child, so it can resume its tracees at a
// deadline. It is killed with the daemon. If no process can be created, the caller runs `run`.
//
// If the daemon is stopped and `run` has not returned a second after `deadline`, the child exits,
// which detaches its tracees. The daemon then aborts once it continues.
void RunInTracerProcess(TimePoint deadline, const std::function<void()>& run);

// Threads that trace in parallel. A tracee belongs to the thread that attached to it, so each index
// always runs on the same thread. Index 0 runs on the owner's.
class TracerGroup {
 public:
  using Task = std::function<absl::Status(size_t tracer_index)>;

  explicit TracerGroup(size_t tracer_count);
  ~TracerGroup();

  // Runs `task` once for each index, waits for all of them, and returns the first error.
  absl::Status RunTask(const Task& task);

 private:
  void ServeTasks(size_t tracer_index);

  absl::Mutex mutex_;
  ConditionVariable task_started_;
  ConditionVariable task_finished_;
  const Task* task_ ABSL_GUARDED_BY(mutex_) = nullptr;  // Null ends the workers.
  uint64_t task_sequence_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t running_count_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::Status status_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::unique_ptr<TracerThread>> workers_;
};

}  // namespace flockfork
