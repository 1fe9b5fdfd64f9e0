#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>

#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.h"
#include "base/unique_fd.h"

namespace flockfork {

// A thread that waits for readable descriptors, posted functions and one timer.
class EventLoop {
 public:
  using Function = absl::AnyInvocable<void()>;
  // Runs after each round of events, and returns when it is to run again at the latest.
  using PollFunction = absl::AnyInvocable<TimePoint()>;

  static absl::StatusOr<std::unique_ptr<EventLoop>> Create(const char* thread_name,
                                                           PollFunction poll);
  ~EventLoop();

  // Thread-safe. Functions run on the loop's thread, in the order of the calls.
  void Post(Function function);
  // The same, and waits until `function` has run. Not for the loop's own thread.
  void RunAndWait(Function function);

  // Only for the loop's thread, and not from an `on_readable` function.
  void WatchDescriptor(int fd, Function on_readable);
  void UnwatchDescriptor(int fd);

 private:
  EventLoop(UniqueFd epoll_fd, UniqueFd event_fd, PollFunction poll);
  void Run(const std::stop_token& stop_token);
  void RunPostedFunctions();

  UniqueFd epoll_fd_;
  UniqueFd event_fd_;
  PollFunction poll_;
  absl::flat_hash_map<int, Function> readers_;

  std::mutex mutex_;
  std::vector<Function> posted_functions_;
  // While the thread is awake it will find new functions by itself, so posting needs no system
  // call.
  bool needs_signal_ = false;

  std::jthread thread_;
};

}  // namespace flockfork
