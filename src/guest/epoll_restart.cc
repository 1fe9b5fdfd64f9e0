// epoll_wait(2) for clones. Their leader thread blocks all signals, so the kernel queues even an
// ignored signal for the process, and wakes a thread. epoll_wait would then fail with EINTR, while
// the kernel restarts poll(2) unless a handler has run.
#include <poll.h>
#include <sys/epoll.h>

#include <csignal>

#include "base/next_definition.h"
#include "guest/cluster_handle.h"
#include "guest/deadline.h"

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int epoll_wait(int fd, epoll_event* events, int capacity,
                                                         int timeout_ms);
extern "C" [[gnu::visibility("default")]] int epoll_pwait(int fd, epoll_event* events, int capacity,
                                                          int timeout_ms, const sigset_t* mask);

namespace flockfork::guest {
namespace {

// A wait in poll(2) is slower, and each event wakes all its threads. So it is used only if the
// clone ignores, at its first wait, a signal other than those that shells and runtimes ignore.
bool ExpectsIgnoredSignals() {
  constexpr int kCustomarySignals[] = {SIGHUP,  SIGINT,  SIGQUIT, SIGPIPE, SIGCHLD,
                                       SIGTSTP, SIGTTIN, SIGTTOU, SIGXFSZ};
  static std::atomic<int> cached_result = -1;
  if (cached_result < 0) {
    bool is_any_ignored = false;
    for (int number = 1; number < NSIG; ++number) {
      struct sigaction action {};
      is_any_ignored |= std::ranges::count(kCustomarySignals, number) == 0 &&
                        sigaction(number, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
    }
    cached_result = is_any_ignored ? 1 : 0;
  }
  return cached_result == 1;
}

// `read_events(timeout_ms)` is the C library's function. `mask` is that of epoll_pwait, or null.
int WaitForEvents(int fd, int timeout_ms, const sigset_t* mask, auto read_events) {
  if (GetCloneDepth() == 0 || timeout_ms == 0 || !ExpectsIgnoredSignals()) {
    return read_events(timeout_ms);
  }
  const Deadline deadline = Deadline(timeout_ms).Extend(/*extra_ms=*/1);  // It rounds down.
  for (int remaining_ms = timeout_ms;; remaining_ms = deadline.GetRemainingMilliseconds()) {
    if (const int result = read_events(0); result != 0 || remaining_ms == 0) return result;
    pollfd entry{.fd = fd, .events = POLLIN};
    const timespec timeout{remaining_ms / 1000, int64_t{remaining_ms % 1000} * 1'000'000};
    const int result = mask == nullptr
                           ? poll(&entry, 1, remaining_ms)
                           : ppoll(&entry, 1, remaining_ms < 0 ? nullptr : &timeout, mask);
    if (result <= 0) return result;
  }
}

}  // namespace
}  // namespace flockfork::guest

int epoll_wait(int fd, epoll_event* events, int capacity, int timeout_ms) {
  return flockfork::guest::WaitForEvents(fd, timeout_ms, nullptr, [&](int call_timeout_ms) {
    return flockfork::GetNextDefinition<epoll_wait>("epoll_wait")(fd, events, capacity,
                                                                  call_timeout_ms);
  });
}

int epoll_pwait(int fd, epoll_event* events, int capacity, int timeout_ms, const sigset_t* mask) {
  return flockfork::guest::WaitForEvents(fd, timeout_ms, mask, [&](int call_timeout_ms) {
    return flockfork::GetNextDefinition<epoll_pwait>("epoll_pwait")(fd, events, capacity,
                                                                    call_timeout_ms, mask);
  });
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
