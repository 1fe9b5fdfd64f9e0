#pragma once

#include <absl/synchronization/mutex.h>

#include <string>

#include "base/unique_fd.h"
#include "process/mount_table.h"

namespace flockfork {

// Learns which paths of a mount namespace have come to lead to another volume. Thread-safe.
class MountWatch {
 public:
  // `mountinfo` is the open file /proc/PID/mountinfo, from which `mounts` has been read.
  MountWatch(UniqueFd mountinfo, const MountTable& mounts)
      : mountinfo_(std::move(mountinfo)), initial_mounts_(mounts), current_mounts_(mounts) {}

  const MountTable& GetInitialMounts() const { return initial_mounts_; }

  // `path` is resolved from a descriptor of its ancestor `base_directory`, so the mounts at and
  // above that do not matter.
  absl::StatusOr<bool> HasOtherMount(const std::string& path, const std::string& base_directory);

 private:
  const UniqueFd mountinfo_;
  const MountTable initial_mounts_;
  absl::Mutex mutex_;
  MountTable current_mounts_ ABSL_GUARDED_BY(mutex_);
  bool is_outdated_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
