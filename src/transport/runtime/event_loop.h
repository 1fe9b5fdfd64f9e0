#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <memory>
#include <thread>
#include <vector>

#include "base/condition_variable.h"
#include "base/time.h"
#include "base/unique_fd.h"

namespace flockfork {

// A thread that waits for readable descriptors, posted functions and one timer.
class EventLoop {
 public:
  using Function = absl::AnyInvocable<void()>;
  struct Schedule {
    // Until then, only an urgent function starts the next turn.
    TimePoint earliest_time;
    // The next turn starts then, or at `earliest_time`, even without an event.
    TimePoint deadline = TimePoint::max();
  };
  // Ends each turn. Every descriptor that was readable at `start_time` has had its function run.
  using PollFunction = absl::AnyInvocable<Schedule(TimePoint start_time)>;

  static absl::StatusOr<std::unique_ptr<EventLoop>> Create(const char* thread_name,
                                                           PollFunction poll);
  ~EventLoop();

  // Thread-safe. Functions run on the loop's thread, in the order of the calls.
  void PostFunction(Function function, bool is_urgent = true);
  // The same, and waits until `function` has run. Not for the loop's own thread.
  void RunAndWait(Function function);

  // Only for the loop's thread, and not from an `on_readable` function.
  void WatchDescriptor(int fd, Function on_readable);
  void UnwatchDescriptor(int fd);

 private:
  EventLoop(UniqueFd epoll_fd, UniqueFd event_fd, PollFunction poll);
  void RunLoop(const std::stop_token& stop_token);
  // Waits until `schedule` allows the next turn, and returns the deadline of that turn.
  TimePoint PauseLoop(const Schedule& schedule);
  void RunPostedFunctions();

  UniqueFd epoll_fd_;
  UniqueFd event_fd_;
  PollFunction poll_;
  absl::flat_hash_map<int, Function> readers_;
  std::vector<Function> running_functions_;

  absl::Mutex mutex_;
  std::vector<Function> posted_functions_ ABSL_GUARDED_BY(mutex_);
  bool has_urgent_function_ ABSL_GUARDED_BY(mutex_) = false;
  ConditionVariable pause_end_;
  // While the thread is awake it will find new functions by itself, so posting needs no system
  // call.
  bool needs_signal_ ABSL_GUARDED_BY(mutex_) = false;

  std::jthread thread_;
};

}  // namespace flockfork
