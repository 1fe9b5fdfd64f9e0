// A periodic POSIX timer has at most one signal pending. A copy of that signal would not count as
// the timer's, so the restored timer queues it itself.
#pragma once

#include "proto/descriptor.pb.h"

namespace flockfork {

// Whether `timer` is periodic, runs on a wall clock, and has a pending signal.
bool HasPendingSignal(const proto::Descriptor& descriptor, const proto::PosixTimer& timer);
// Whether `signal_information`, a siginfo_t, is the signal of such a timer.
bool IsQueuedByTimer(const proto::Descriptor& descriptor, const std::string& signal_information);
// Returns a past time on the clock of such a timer, from which its interval continues.
uint64_t GetLastExpirationNs(const proto::Descriptor& descriptor, const proto::PosixTimer& timer);

}  // namespace flockfork
