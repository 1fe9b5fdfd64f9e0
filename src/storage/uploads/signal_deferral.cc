#include "storage/uploads/signal_deferral.h"

#include <algorithm>
#include <array>

#include "base/sleep.h"
#include "base/thread_start.h"

namespace flockfork {
namespace {

constexpr std::array kSignalNumbers = {SIGINT, SIGTERM, SIGHUP};
constexpr Duration kPollInterval = 100ms;
constexpr Duration kMaxDelay = 3s;

bool HasPendingSignal() {
  sigset_t signals;
  sigpending(&signals);
  return std::ranges::any_of(kSignalNumbers,
                             [&](int number) { return sigismember(&signals, number) == 1; });
}

}  // namespace

SignalDeferral::SignalDeferral() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : kSignalNumbers) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, &previous_mask_);
  if (sigismember(&previous_mask_, SIGTERM) == 1) return;
  const absl::Status status = TryStartThread([this] {
    thread_ = std::jthread(std::bind_front(&SignalDeferral::DeliverOverdueSignal, this));
  });
  if (!status.ok()) pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr);
}

SignalDeferral::~SignalDeferral() {
  thread_ = {};
  pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr);
}

void SignalDeferral::DeliverOverdueSignal(const std::stop_token& stop_token) const {
  while (!HasPendingSignal()) {
    if (!SleepUnlessStopped(kPollInterval, stop_token)) return;
  }
  if (!SleepUnlessStopped(kMaxDelay, stop_token)) return;
  // The thread stays, because the first signal can be one that the process ignores.
  pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr);
  while (SleepUnlessStopped(kMaxDelay, stop_token)) {
  }
}

}  // namespace flockfork
