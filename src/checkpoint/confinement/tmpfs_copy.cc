#include "checkpoint/confinement/tmpfs_copy.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <filesystem>

#include "base/text_file.h"
#include "checkpoint/refusal.h"
#include "process/file_credentials.h"
#include "process/mounts.h"

namespace flockfork {

absl::Status TmpfsCopier::CopyFiles(int root_fd, proto::Mount& mount) {
  content_bytes_ = visited_count_ = 0;
  const ScopedFileCredentials guest_credentials(credentials_);
  CopyFile(root_fd, "", mount);
  for (int index = 0; index < mount.files_size() && visited_count_ <= kMaxFileCountPerMount;
       ++index) {
    proto::CopiedFile& file = *mount.mutable_files(index);
    if (S_ISDIR(file.mode()) && !CopyDirectory(root_fd, file.path(), mount)) {
      file.set_mode(file.mode() & ~(S_IRUSR | S_IRGRP | S_IROTH));
    }
  }
  if (visited_count_ > kMaxFileCountPerMount || total_bytes_ >= kMaxTotalBytes) {
    return MakeRefusal(
        "the tmpfs at %s has more than %d entries, or all tmpfs mounts have more than %d bytes of "
        "paths and small files; bind a directory of the host there",
        mount.mount_point(), kMaxFileCountPerMount, kMaxTotalBytes);
  }
  if (mount.files().empty()) mount.clear_file_system_type();
  return absl::OkStatus();
}

void TmpfsCopier::MakeUnopenable(proto::CopiedFile& file, uint64_t size_bytes) const {
  // Permissions do not stop a privileged guest, but nobody can open a socket.
  const bool is_privileged = credentials_.permitted_capabilities() != 0 ||
                             std::ranges::count(credentials_.user_ids(), 0) > 0;
  file.set_mode(S_ISREG(file.mode()) && !is_privileged ? S_IFREG : S_IFSOCK);
  file.set_uid(0);  // The guest must not be able to change the mode.
  file.set_omitted_bytes(size_bytes);
}

bool TmpfsCopier::CopyFile(int fd, const std::string& path, proto::Mount& mount) {
  struct statx status {};
  if (total_bytes_ >= kMaxTotalBytes ||
      statx(fd, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &status) != 0) {
    return false;
  }
  // A mount point is created with its mount.
  if (!path.empty() && (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) return true;
  proto::CopiedFile file;
  file.set_path(path);
  file.set_mode(status.stx_mode & ~(S_ISUID | S_ISGID));
  file.set_uid(status.stx_uid);
  file.set_gid(status.stx_gid);
  const size_t max_bytes = std::min(kMaxFileBytes, kMaxContentBytesPerMount - content_bytes_);
  absl::StatusOr<std::string> contents;
  if (S_ISREG(status.stx_mode) && status.stx_size <= max_bytes) {
    contents = ReadTextFile(absl::StrCat("/proc/self/fd/", fd), max_bytes);
  }
  if (contents.ok()) {
    content_bytes_ += contents->size();
    file.set_contents(*contents);
  } else if (S_ISLNK(status.stx_mode)) {
    file.set_contents(ReadLinkTarget(fd));
  } else if (S_ISCHR(status.stx_mode)) {
    file.set_device(makedev(status.stx_rdev_major, status.stx_rdev_minor));
  } else if (!S_ISDIR(status.stx_mode)) {
    if (path.empty()) return false;  // The mount is then a missing one.
    MakeUnopenable(file, status.stx_size);
  }
  total_bytes_ += file.ByteSizeLong();
  *mount.add_files() = std::move(file);
  return true;
}

bool TmpfsCopier::CopyDirectory(int root_fd, const std::string& path, proto::Mount& mount) {
  const absl::StatusOr<UniqueFd> directory = OpenWithoutLinks(root_fd, path);
  if (!directory.ok()) return false;
  const auto names = ListDirectory(directory->Get(), kMaxFileCountPerMount - visited_count_ + 1);
  bool is_complete = names.ok();
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    if (++visited_count_ > kMaxFileCountPerMount) return false;
    const auto file = OpenWithoutLinks(directory->Get(), name, O_PATH | O_NOFOLLOW);
    is_complete &= file.ok() ? CopyFile(file->Get(), std::filesystem::path(path) / name, mount)
                             : absl::IsNotFound(file.status());
  }
  return is_complete;
}

}  // namespace flockfork
