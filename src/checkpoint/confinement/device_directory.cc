#include "checkpoint/confinement/device_directory.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>

#include "checkpoint/refusal.h"
#include "process/file_credentials.h"
#include "process/mounts.h"

namespace flockfork {
namespace {

constexpr int kMaxDeviceFileCount = 4096;

void CopyNode(int fd, const std::string& path, proto::Mount& mount) {
  struct statx status {};
  // A mount point is created with its mount.
  if (statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &status) != 0 ||
      (!path.empty() && (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0)) {
    return;
  }
  const mode_t mode = status.stx_mode & ~(S_ISUID | S_ISGID);
  proto::CopiedFile& file = *mount.add_files();
  file.set_path(path);
  file.set_mode(S_ISDIR(mode) || S_ISLNK(mode) || S_ISCHR(mode) ? mode : S_IFSOCK);
  file.set_uid(status.stx_uid);
  file.set_gid(status.stx_gid);
  file.set_link_target(ReadLinkTarget(fd));
  file.set_device(makedev(status.stx_rdev_major, status.stx_rdev_minor));
}

}  // namespace

absl::Status CopyDeviceDirectory(int root_fd, const proto::Credentials& credentials,
                                 proto::Mount& mount) {
  const ScopedFileCredentials guest_credentials(credentials);
  CopyNode(root_fd, "", mount);
  for (int index = 0; index < mount.files_size(); ++index) {
    if (!S_ISDIR(mount.files(index).mode()) || mount.files(index).path() == "shm") continue;
    const std::filesystem::path path = mount.files(index).path();
    const UniqueFd directory = OpenWithoutLinks(root_fd, path).value_or(UniqueFd());
    const auto names = ListDirectory(directory.Get(), kMaxDeviceFileCount);
    for (const std::string& name : names.value_or(std::vector<std::string>())) {
      const auto file = OpenWithoutLinks(directory.Get(), name, O_PATH | O_NOFOLLOW);
      if (file.ok()) CopyNode(file->Get(), path / name, mount);
    }
    if (mount.files_size() > kMaxDeviceFileCount) {
      return MakeRefusal("the container's /dev has more than %d entries; create files elsewhere",
                         kMaxDeviceFileCount);
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
