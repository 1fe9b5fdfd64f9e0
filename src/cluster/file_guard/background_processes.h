// The processes that a clone has started and that outlive it. They may have yet to write.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "base/status.h"
#include "base/time.h"
#include "base/unique_fd.h"

namespace flockfork {

// Keeps the clone's standard output open until it is destroyed, so that this output is not
// committed, and the background processes are not killed, before then. Not thread-safe.
class BackgroundProcesses {
 public:
  static constexpr std::chrono::milliseconds kCheckInterval = 1s;
  static constexpr std::chrono::seconds kTimeout = 10s;

  static absl::StatusOr<BackgroundProcesses> Create(pid_t clone_pid, UniqueFd clone_pidfd);

  // Call it at least every kCheckInterval while any process of the clone remains. Fails once, for
  // kTimeout, the clone has been gone and no process has had its standard output open.
  absl::Status CheckTimeout();

 private:
  BackgroundProcesses() = default;

  bool HasStdoutOpen(pid_t pid) const;

  UniqueFd clone_pidfd_;
  ino_t pid_namespace_inode_ = 0;
  UniqueFd stdout_;
  std::string stdout_link_;  // Such as "pipe:[123]".
  TimePoint next_check_time_;
  std::optional<TimePoint> deadline_;
};

// Returns the name of a thread, escaped, because a member record holds only UTF-8.
std::string ReadProcessName(pid_t tid);

}  // namespace flockfork
