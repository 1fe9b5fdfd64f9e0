#include "checkpoint/confinement/tmpfs_copy.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <filesystem>

#include "base/text_file.h"
#include "process/file_credentials.h"
#include "process/mounts.h"

namespace flockfork {

void TmpfsCopier::CopyFiles(int root_fd, proto::Mount& mount) {
  content_bytes_ = visited_count_ = 0;
  const ScopedFileCredentials guest_credentials(credentials_);
  CopyFile(root_fd, "", mount);
  for (int index = 0; index < mount.files_size(); ++index) {
    if (S_ISDIR(mount.files(index).mode()))
      CopyDirectory(root_fd, mount.files(index).path(), mount);
  }
  if (mount.files().empty()) mount.clear_file_system_type();
}

void TmpfsCopier::CopyFile(int fd, const std::string& path, proto::Mount& mount) {
  struct statx status {};
  if (total_bytes_ >= kMaxTotalBytes ||
      statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &status) != 0 ||
      (!path.empty() && (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0)) {
    return;
  }
  proto::CopiedFile file;
  if (S_ISREG(status.stx_mode)) {
    const size_t max_bytes = std::min(kMaxFileBytes, kMaxContentBytesPerMount - content_bytes_);
    if (status.stx_size > max_bytes) return;
    const auto contents = ReadTextFile(absl::StrCat("/proc/self/fd/", fd), max_bytes);
    if (!contents.ok()) return;
    content_bytes_ += contents->size();
    file.set_contents(*contents);
  } else if (S_ISLNK(status.stx_mode)) {
    file.set_contents(ReadLinkTarget(fd));
  } else if (S_ISCHR(status.stx_mode)) {
    file.set_device(makedev(status.stx_rdev_major, status.stx_rdev_minor));
  } else if (!S_ISDIR(status.stx_mode)) {
    return;
  }
  file.set_path(path);
  file.set_mode(status.stx_mode & ~(S_ISUID | S_ISGID));
  file.set_uid(status.stx_uid);
  file.set_gid(status.stx_gid);
  total_bytes_ += file.ByteSizeLong();
  *mount.add_files() = std::move(file);
}

void TmpfsCopier::CopyDirectory(int root_fd, const std::string& path, proto::Mount& mount) {
  const absl::StatusOr<UniqueFd> directory = OpenWithoutLinks(root_fd, path);
  if (!directory.ok()) return;
  const auto names = ListDirectory(directory->Get(), kMaxFileCountPerMount - visited_count_);
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    ++visited_count_;
    const auto file = OpenWithoutLinks(directory->Get(), name, O_PATH | O_NOFOLLOW);
    if (file.ok()) CopyFile(file->Get(), std::filesystem::path(path) / name, mount);
  }
}

}  // namespace flockfork
