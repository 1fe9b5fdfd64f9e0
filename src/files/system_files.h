// Recognizes the changes of /usr that its package database does not show.
#pragma once

#include <absl/synchronization/mutex.h>

#include <filesystem>
#include <optional>
#include <string>

#include "base/condition_variable.h"
#include "base/step_thread.h"
#include "base/unique_fd.h"

namespace flockfork {

// A digest of the versions of all files in a tree, which is equal on hosts that have installed the
// same packages. The first call starts a walk, which is repeated after a change. Thread-safe.
class SystemFiles {
 public:
  static SystemFiles& GetInstance();  // For /usr.

  explicit SystemFiles(std::filesystem::path root) : root_(std::move(root)) {}

  // Returns std::nullopt if the walk continues at `deadline`, and an empty string if a file has
  // changed at `time_ns` or later.
  std::optional<std::string> WaitForDigest(TimePoint deadline, int64_t time_ns = INT64_MAX);
  bool IsInUse();

 private:
  struct Snapshot {
    // Consumes the events of `watch`.
    bool IsOutdated(const std::filesystem::path& root) const;

    std::string digest;
    int64_t change_time_ns = 0;  // The latest of any file.
    std::string mount_text;
    UniqueFd watch;
    TimePoint expiry_time = TimePoint::max();
  };
  class Walk;

  TimePoint UpdateSnapshot();

  const std::filesystem::path root_;
  absl::Mutex mutex_;
  ConditionVariable walk_ended_;
  std::optional<Snapshot> snapshot_ ABSL_GUARDED_BY(mutex_);
  bool needs_walk_ ABSL_GUARDED_BY(mutex_) = false;
  StepThread thread_{"ff-system-files", [this] { return UpdateSnapshot(); }};
};

}  // namespace flockfork
