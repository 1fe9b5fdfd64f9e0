#include "transport/runtime/event_loop.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <future>
#include <utility>

#include "base/status.h"

namespace flockfork {
namespace {

constexpr int kNiceValue = -10;

timespec GetTimeout(TimePoint deadline) {
  const TimePoint now = Clock::now();
  const auto timeout = std::chrono::nanoseconds(std::max(deadline, now) - now).count();
  return {.tv_sec = timeout / std::nano::den, .tv_nsec = timeout % std::nano::den};
}

}  // namespace

absl::StatusOr<std::unique_ptr<EventLoop>> EventLoop::Create(const char* thread_name,
                                                             PollFunction poll) {
  UniqueFd epoll_fd(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll_fd.IsValid()) return MakeErrnoError("epoll_create1 failed");
  UniqueFd event_fd(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!event_fd.IsValid()) return MakeErrnoError("eventfd failed");
  std::unique_ptr<EventLoop> loop(
      new EventLoop(std::move(epoll_fd), std::move(event_fd), std::move(poll)));
  pthread_setname_np(loop->thread_.native_handle(), thread_name);
  return loop;
}

EventLoop::EventLoop(UniqueFd epoll_fd, UniqueFd event_fd, PollFunction poll)
    : epoll_fd_(std::move(epoll_fd)), event_fd_(std::move(event_fd)), poll_(std::move(poll)) {
  WatchDescriptor(event_fd_.Get(), [this] {
    eventfd_t count = 0;
    eventfd_read(event_fd_.Get(), &count);
  });
  thread_ = std::jthread([this](const std::stop_token& stop_token) { RunLoop(stop_token); });
}

EventLoop::~EventLoop() {
  thread_.request_stop();
  PostFunction([] {});
}

void EventLoop::PostFunction(Function function, bool is_urgent) {
  absl::ReleasableMutexLock lock(&mutex_);
  posted_functions_.push_back(std::move(function));
  has_urgent_function_ |= is_urgent;
  const bool needs_signal = std::exchange(needs_signal_, false);
  lock.Release();
  if (needs_signal) {
    eventfd_write(event_fd_.Get(), 1);
  } else if (is_urgent) {
    pause_end_.NotifyOne();
  }
}

void EventLoop::RunAndWait(Function function) {
  std::packaged_task<void()> task(std::move(function));
  std::future<void> result = task.get_future();
  PostFunction(std::move(task));
  result.get();
}

void EventLoop::WatchDescriptor(int fd, Function on_readable) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = fd}};
  FF_CHECK(epoll_ctl(epoll_fd_.Get(), EPOLL_CTL_ADD, fd, &event) == 0);
  readers_[fd] = std::move(on_readable);
}

void EventLoop::UnwatchDescriptor(int fd) {
  FF_CHECK(epoll_ctl(epoll_fd_.Get(), EPOLL_CTL_DEL, fd, nullptr) == 0);
  readers_.erase(fd);
}

void EventLoop::RunLoop(const std::stop_token& stop_token) {
  // Other hosts wait for what this thread forwards, and it does little work for each wake-up.
  // Without the privilege, the call fails and the thread is merely later.
  setpriority(PRIO_PROCESS, gettid(), kNiceValue);
  Schedule schedule;
  while (!stop_token.stop_requested()) {
    const TimePoint deadline = PauseLoop(schedule);
    std::array<epoll_event, 32> events{};
    const timespec timeout = GetTimeout(deadline);
    const int event_count =
        epoll_pwait2(epoll_fd_.Get(), events.data(), events.size(),
                     deadline == TimePoint::max() ? nullptr : &timeout, nullptr);
    // A stopped process resumes with EINTR, and must read its sockets before it checks timeouts.
    if (event_count < 0) {
      FF_CHECK(errno == EINTR);
      continue;
    }
    const TimePoint start_time = Clock::now();
    for (int index = 0; index < event_count; ++index) readers_.at(int{events[index].data.fd})();
    RunPostedFunctions();
    schedule = poll_(start_time);
  }
}

TimePoint EventLoop::PauseLoop(const Schedule& schedule) {
  const absl::MutexLock lock(&mutex_);
  if (Clock::now() < schedule.earliest_time) {
    pause_end_.WaitUntil(mutex_, schedule.earliest_time,
                         [this]()
                             ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return has_urgent_function_; });
  }
  needs_signal_ = posted_functions_.empty();
  return needs_signal_ ? schedule.deadline : TimePoint{};
}

void EventLoop::RunPostedFunctions() {
  {
    const absl::MutexLock lock(&mutex_);
    running_functions_.swap(posted_functions_);
    has_urgent_function_ = false;
    needs_signal_ = false;
  }
  for (Function& function : running_functions_) function();
  running_functions_.clear();
}

}  // namespace flockfork
