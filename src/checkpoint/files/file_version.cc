#include "checkpoint/files/file_version.h"

#include <fcntl.h>

#include <tuple>

namespace flockfork {
namespace {

auto GetVersionFields(const struct stat& status) {
  return std::tie(status.st_ino, status.st_dev, status.st_size, status.st_mtim.tv_sec,
                  status.st_mtim.tv_nsec, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

}  // namespace

std::shared_ptr<const FileVersion> FileVersion::Create(int fd, const struct stat& status,
                                                       FileSystemKind kind,
                                                       std::shared_ptr<WriterWatch> watch) {
  auto version = std::make_shared<FileVersion>();
  version->status_ = status;
  version->watch_ = std::move(watch);
  // The builder of a file system image chooses its timestamps, so another image that reuses the
  // device number could repeat all the fields. Other files are not kept open, so that deleting one
  // frees its space.
  if (kind == FileSystemKind::kImmutable || status.st_ctim.tv_nsec == 0) {
    version->mount_reference_.Reset(fcntl(fd, F_DUPFD_CLOEXEC, 0));
    if (!version->mount_reference_.IsValid()) return nullptr;
  }
  return version;
}

// A writer between the two captures has closed the file before the later one.
bool FileVersion::HasSameContents(const FileVersion& other) const {
  return GetVersionFields(status_) == GetVersionFields(other.status_) && !HasSeenWriter() &&
         !other.HasSeenWriter();
}

}  // namespace flockfork
