// Rejected: both processes can be killed at once. See journal/keeper.md.
//
// The keeper process, which prevents clones from reading zeros when the daemon dies.
//
// When the last descriptor of a userfaultfd closes, missing pages read as zeros, even for a fault
// that already waits. The keeper shares the daemon's descriptor table, so the daemon's death closes
// nothing. Whichever of the two processes survives kills every clone, waits until none can run, and
// only then exits.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include <atomic>
#include <memory>

namespace flockfork {

// Starts the keeper. Call it once, before the process has a second thread; it starts one,
// with all signals blocked. The keeper sends no SIGCHLD and is invisible to wait(2) without __WALL.
absl::Status StartKeeper();

// While the registration exists, the keeper sends SIGKILL to `kill_pidfd` if the daemon dies.
// `kill_pidfd` must stay open for that time. Thread-safe. Fails before StartKeeper.
struct KeeperSlotReleaser {
  void operator()(std::atomic<int>* slot) const;
};
using KeeperRegistration = std::unique_ptr<std::atomic<int>, KeeperSlotReleaser>;
absl::StatusOr<KeeperRegistration> RegisterWithKeeper(int kill_pidfd);

}  // namespace flockfork
