#pragma once

#include <absl/status/status.h>
#include <absl/synchronization/mutex.h>
#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <list>
#include <memory>

#include "base/step_thread.h"
#include "files/view/process_view.h"

namespace flockfork {

// A full disk fails every process that has written to its layers. So shortly before that, this
// class fails only the largest writer, if the host has processes of other parents. Thread-safe.
class DiskGuard {
 public:
  struct Writer {
    uid_t uid = 0;
    const void* parent = nullptr;  // Equal for the processes of one parent.
    const ProcessView* view = nullptr;
    std::function<std::vector<pid_t>()> list_processes;
    std::function<void(const absl::Status&)> kill_processes;
    bool is_killed = false;
  };

  explicit DiskGuard(std::filesystem::path layer_directory)
      : layer_directory_(std::move(layer_directory)) {}

  // Uses `writer` until the result is destroyed, which must precede this object's end.
  std::shared_ptr<void> AddWriter(Writer writer);

 private:
  TimePoint CheckFreeSpace();
  void KillLargestWriter(uint64_t min_user_bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::filesystem::path layer_directory_;
  absl::Mutex mutex_;
  std::list<Writer> writers_ ABSL_GUARDED_BY(mutex_);
  uint64_t previous_free_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t previous_written_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  // The most free space above the margin since the last search for the largest writer.
  uint64_t searched_headroom_bytes_ ABSL_GUARDED_BY(mutex_) = UINT64_MAX;
  StepThread thread_{"ff-disk-guard", [this] { return CheckFreeSpace(); }};
};

}  // namespace flockfork
