#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <set>
#include <string>

#include "base/unique_fd.h"
#include "process/mount_table.h"

namespace flockfork {

// Learns which paths of a mount namespace have come to lead to another volume. Thread-safe.
class MountWatch {
 public:
  // `mountinfo` is the open file /proc/PID/mountinfo, from which `mounts` has been read, and
  // `root_fd` is the root directory of that process.
  MountWatch(UniqueFd mountinfo, int root_fd, const MountTable& mounts);

  const MountTable& GetInitialMounts() const { return initial_mounts_; }

  // `path` is resolved from a descriptor of its ancestor `base_directory`, so the mounts at and
  // above that do not matter.
  absl::StatusOr<bool> HasOtherMount(const std::string& path, const std::string& base_directory);

 private:
  bool HasNewSuperblock(const MountEntry& mount) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const UniqueFd mountinfo_;
  const UniqueFd root_;
  const MountTable initial_mounts_;
  absl::Mutex mutex_;
  MountTable current_mounts_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, int> superblock_ids_;  // By mount point. Constant after the constructor.
  // The mount points whose superblock has been compared since the last change of the table.
  std::set<std::string> verified_mount_points_ ABSL_GUARDED_BY(mutex_);
  bool is_outdated_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
