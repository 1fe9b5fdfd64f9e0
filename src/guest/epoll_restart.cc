// epoll_wait(2) for clones. Their leader thread blocks all signals, so the kernel queues even an
// ignored signal for the process, and wakes a thread that does not block it. epoll_wait would then
// fail with EINTR, so it blocks such signals.
#include <sys/epoll.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdint>

#include "base/next_definition.h"
#include "guest/cluster_handle.h"

namespace flockfork::guest {
namespace {

// Returns those of the signals that are ignored now. Bit N - 1 stands for signal N.
uint64_t SelectIgnoredSignals(uint64_t signal_bits) {
  // Shells and runtimes ignore these, and hardly anything sends one to a clone's process.
  constexpr int kCustomarySignals[] = {SIGHUP,  SIGINT,  SIGQUIT, SIGPIPE, SIGCHLD,
                                       SIGTSTP, SIGTTIN, SIGTTOU, SIGXFSZ};
  uint64_t ignored_bits = 0;
  for (int number = 1; number < NSIG; ++number) {
    const uint64_t bit = uint64_t{1} << (number - 1);
    struct sigaction action {};
    if ((signal_bits & bit) != 0 && std::ranges::count(kCustomarySignals, number) == 0 &&
        sigaction(number, nullptr, &action) == 0 && action.sa_handler == SIG_IGN) {
      ignored_bits |= bit;
    }
  }
  return ignored_bits;
}

// Sets `wait_mask` to `mask`, or if that is null to the thread's, plus the signals that the clone
// ignores now and ignored at its first wait. Returns false if there is none.
bool AddIgnoredSignals(const sigset_t* mask, sigset_t& wait_mask) {
  static std::atomic<uint64_t> candidate_bits = UINT64_MAX;
  if (GetCloneDepth() == 0 || candidate_bits == 0) return false;
  const uint64_t ignored_bits = SelectIgnoredSignals(candidate_bits);
  if (candidate_bits == UINT64_MAX) candidate_bits = ignored_bits;
  pthread_sigmask(SIG_BLOCK, nullptr, &wait_mask);
  if (mask != nullptr) wait_mask = *mask;
  for (int number = 1; number < NSIG; ++number) {
    if ((ignored_bits >> (number - 1) & 1) != 0) sigaddset(&wait_mask, number);
  }
  return ignored_bits != 0;
}

}  // namespace
}  // namespace flockfork::guest

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int epoll_pwait(int fd, epoll_event* events, int capacity,
                                                          int timeout_ms, const sigset_t* mask) {
  sigset_t wait_mask{};
  if (flockfork::guest::AddIgnoredSignals(mask, wait_mask)) mask = &wait_mask;
  return flockfork::GetNextDefinition<epoll_pwait>("epoll_pwait")(fd, events, capacity, timeout_ms,
                                                                  mask);
}

extern "C" [[gnu::visibility("default")]] int epoll_wait(int fd, epoll_event* events, int capacity,
                                                         int timeout_ms) {
  if (sigset_t wait_mask{}; flockfork::guest::AddIgnoredSignals(nullptr, wait_mask)) {
    return flockfork::GetNextDefinition<epoll_pwait>("epoll_pwait")(fd, events, capacity,
                                                                    timeout_ms, &wait_mask);
  }
  return flockfork::GetNextDefinition<epoll_wait>("epoll_wait")(fd, events, capacity, timeout_ms);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
