#include "checkpoint/files/mount_watch.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <poll.h>
#include <sys/inotify.h>

#include <algorithm>
#include <functional>

#include "base/text_file.h"
#include "process/mounts.h"
#include "system/procfs.h"

namespace flockfork {
namespace {

// Other file systems are identified by their server, or cannot hold files older than their mount.
bool IsDiskMount(const MountEntry& mount) {
  return mount.mount_point != "/" && !IsSystemPath(mount.mount_point) &&
         !mount.file_system_type.starts_with("fuse") &&
         (!mount.device.starts_with("0:") || mount.file_system_type == "btrfs" ||
          mount.file_system_type == "zfs");
}

// A device number is reused only after the end of its superblock. That also ends the inotify
// watches of its inodes, whose numbers are not reused. No event is ever read. Returns -1 after an
// error.
int GetSuperblockId(int root_fd, const std::string& mount_point) {
  static const int kInotifyFd = inotify_init1(IN_CLOEXEC);
  const std::string path = absl::StrCat("/proc/self/fd/", root_fd, mount_point);
  return inotify_add_watch(kInotifyFd, path.c_str(), IN_DELETE_SELF | IN_DONT_FOLLOW | IN_MASK_ADD);
}

// MountTable omits an autofs mount that its volume covers.
std::vector<std::string> ListAutomountPoints(int mountinfo_fd) {
  constexpr size_t kMountPointIndex = 4;
  std::vector<std::string> mount_points;
  lseek(mountinfo_fd, 0, SEEK_SET);
  const std::string text = ReadToEnd(mountinfo_fd, "mountinfo", size_t{16} << 20).value_or("");
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    if (absl::StrContains(line, " - autofs ")) {
      mount_points.emplace_back(GetWord(SplitWords(line), kMountPointIndex));
    }
  }
  return mount_points;
}

}  // namespace

MountWatch::MountWatch(UniqueFd mountinfo, int root_fd, const MountTable& mounts)
    : mountinfo_(std::move(mountinfo)),
      root_(fcntl(root_fd, F_DUPFD_CLOEXEC, 0)),
      initial_mounts_(mounts),
      current_mounts_(mounts) {
  // autofs mounts an idle volume again, and a lookup below the others can wait for a server.
  std::vector<std::string> excluded_directories = ListAutomountPoints(mountinfo_.Get());
  for (const auto& [path, mount] : mounts.GetMounts()) {
    if (mount.file_system_type.starts_with("fuse") || !mounts.GetKeys(path).network_key.empty()) {
      excluded_directories.push_back(path);
    }
    if (IsDiskMount(mount) &&
        std::ranges::none_of(excluded_directories, std::bind_front(IsWithin, path))) {
      disk_mount_points_.push_back(path);
    }
  }
}

MountWatch::SuperblockIds MountWatch::ListSuperblocks() const {
  SuperblockIds ids;
  for (const std::string& path : disk_mount_points_) {
    if (const int id = GetSuperblockId(root_.Get(), path); id >= 0) ids[path] = id;
  }
  return ids;
}

absl::StatusOr<bool> MountWatch::HasOtherMount(const std::string& path,
                                               const std::string& base_directory,
                                               const SuperblockIds& superblock_ids) {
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
  if (initial_keys.network_key == kAutomountKey || current_keys.network_key == kAutomountKey) {
    return false;
  }
  if (!initial_keys.HasSameFiles(current_keys)) return true;
  const auto entry = superblock_ids.find(initial_mounts_.FindMount(path).mount_point);
  const int id = entry == superblock_ids.end() ? -1 : GetSuperblockId(root_.Get(), entry->first);
  return id >= 0 && id != entry->second;
}

}  // namespace flockfork
