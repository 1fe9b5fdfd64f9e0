#include "restore/timer_signals.h"

#include <algorithm>
#include <csignal>
#include <cstring>
#include <utility>

#include "base/time.h"

namespace flockfork {
namespace {

bool IsSignalOf(const proto::PosixTimer& timer, const std::string& signal_information) {
  constexpr int kWallClockIds[] = {CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_BOOTTIME};
  siginfo_t signal{};
  std::memcpy(&signal, signal_information.data(), sizeof signal);
  return signal.si_code == SI_TIMER && std::cmp_equal(signal.si_timerid, timer.timer_id()) &&
         timer.setting().interval_ns() != 0 && timer.setting().remaining_ns() != 0 &&
         timer.setting().remaining_ns() <= timer.setting().interval_ns() &&
         std::ranges::count(kWallClockIds, timer.clock_id()) > 0;
}

}  // namespace

bool HasPendingSignal(const proto::Descriptor& descriptor, const proto::PosixTimer& timer) {
  const auto has_signal = [&](const auto& owner) {
    return std::ranges::any_of(owner.pending_signals(), [&](const std::string& signal) {
      return IsSignalOf(timer, signal);
    });
  };
  return has_signal(descriptor) || std::ranges::any_of(descriptor.threads(), has_signal);
}

bool IsQueuedByTimer(const proto::Descriptor& descriptor, const std::string& signal_information) {
  return std::ranges::any_of(descriptor.posix_timers(), [&](const proto::PosixTimer& timer) {
    return IsSignalOf(timer, signal_information);
  });
}

uint64_t GetLastExpirationNs(const proto::Descriptor& descriptor, const proto::PosixTimer& timer) {
  uint64_t now_ns = GetUnixMicroseconds() * 1000;
  if (timer.clock_id() == CLOCK_MONOTONIC) now_ns = descriptor.monotonic_clock_ns();
  if (timer.clock_id() == CLOCK_BOOTTIME) now_ns = descriptor.boot_clock_ns();
  const uint64_t elapsed_ns = timer.setting().interval_ns() - timer.setting().remaining_ns();
  return now_ns > elapsed_ns ? now_ns - elapsed_ns : 1;
}

}  // namespace flockfork
