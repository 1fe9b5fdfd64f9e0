#include "results/free_space.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <linux/btrfs.h>
#include <linux/btrfs_tree.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/vfs.h>

#include <fstream>

#include "base/unique_fd.h"

namespace flockfork {
namespace {

constexpr uint64_t kUnlimitedBytes = std::numeric_limits<uint64_t>::max();

uint64_t ReadSubvolumeFreeBytes(const std::filesystem::path& directory) {
  const UniqueFd fd(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  btrfs_ioctl_fs_info_args info{};
  btrfs_ioctl_ino_lookup_args subvolume{.objectid = BTRFS_FIRST_FREE_OBJECTID};
  if (ioctl(fd.Get(), BTRFS_IOC_FS_INFO, &info) != 0 ||
      ioctl(fd.Get(), BTRFS_IOC_INO_LOOKUP, &subvolume) != 0) {
    return kUnlimitedBytes;
  }
  std::string uuid = absl::BytesToHexString(std::string(info.fsid, std::end(info.fsid)));
  for (const size_t position : {20, 16, 12, 8}) uuid.insert(position, 1, '-');
  const auto read_counter = [&](const std::string& name) {
    uint64_t value = 0;  // Without quotas the file is absent.
    std::ifstream(
        absl::StrCat("/sys/fs/btrfs/", uuid, "/qgroups/0_", subvolume.treeid, "/", name)) >>
        value;
    return value;
  };
  uint64_t free_bytes = kUnlimitedBytes;
  for (const std::string name : {"referenced", "exclusive"}) {
    const uint64_t limit_bytes = read_counter("max_" + name);
    if (limit_bytes == 0) continue;
    // Writes count as reservations until their transaction commits.
    const uint64_t used_bytes =
        read_counter("rsv_data") + read_counter("rsv_meta_pertrans") + read_counter(name);
    free_bytes = std::min(free_bytes, limit_bytes - std::min(limit_bytes, used_bytes));
  }
  return free_bytes;
}

}  // namespace

absl::StatusOr<uint64_t> ReadFreeBytes(const std::filesystem::path& directory) {
  struct statfs usage {};
  if (statfs(directory.c_str(), &usage) != 0) {
    return MakeErrnoError("cannot read %s", directory.string());
  }
  const uint64_t free_bytes = usage.f_bavail * usage.f_frsize;
  if (usage.f_type != BTRFS_SUPER_MAGIC) return free_bytes;
  return std::min(free_bytes, ReadSubvolumeFreeBytes(directory));
}

}  // namespace flockfork
