#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <string>
#include <vector>

#include "base/unique_fd.h"
#include "process/mount_table.h"

namespace flockfork {

// Learns which paths of a mount namespace have come to lead to another volume. Thread-safe.
class MountWatch {
 public:
  using SuperblockIds = std::map<std::string, int>;  // By mount point.

  // `mountinfo` is the open file /proc/PID/mountinfo, from which `mounts` has been read, and
  // `root_fd` is the root directory of that process.
  MountWatch(UniqueFd mountinfo, int root_fd, const MountTable& mounts);

  const MountTable& GetInitialMounts() const { return initial_mounts_; }

  // Identifies the disks' current file systems, whose device numbers the kernel reuses.
  SuperblockIds ListSuperblocks() const;

  // `path` is resolved from a descriptor of its ancestor `base_directory`, so the mounts at and
  // above that do not matter.
  absl::StatusOr<bool> HasOtherMount(const std::string& path, const std::string& base_directory,
                                     const SuperblockIds& superblock_ids);

 private:
  const UniqueFd mountinfo_;
  const UniqueFd root_;
  const MountTable initial_mounts_;
  std::vector<std::string> disk_mount_points_;  // Constant after the constructor.
  absl::Mutex mutex_;
  MountTable current_mounts_ ABSL_GUARDED_BY(mutex_);
  bool is_outdated_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
