#include "checkpoint/files/mount_watch.h"

#include <poll.h>

#include "process/mounts.h"

namespace flockfork {

absl::StatusOr<bool> MountWatch::HasOtherMount(const std::string& path,
                                               const std::string& base_directory) {
  const absl::MutexLock lock(&mutex_);
  pollfd change{.fd = mountinfo_.Get(), .events = POLLPRI};
  is_outdated_ |= poll(&change, 1, /*timeout=*/0) != 0;
  if (is_outdated_) {
    FF_ASSIGN_OR_RETURN(current_mounts_, ReadMountTable(mountinfo_.Get()));
    is_outdated_ = false;
  }
  // The table is empty once the root directory has been unmounted, which its descriptor survives.
  if (current_mounts_.GetMounts().empty()) return false;
  if (IsWithin(base_directory, initial_mounts_.FindMount(path).mount_point) &&
      IsWithin(base_directory, current_mounts_.FindMount(path).mount_point)) {
    return false;
  }
  const MountKeys initial_keys = initial_mounts_.GetKeys(path);
  const MountKeys current_keys = current_mounts_.GetKeys(path);
  // autofs can also mount a local volume.
  return initial_keys.network_key != kAutomountKey && current_keys.network_key != kAutomountKey &&
         !initial_keys.HasSameFiles(current_keys);
}

}  // namespace flockfork
