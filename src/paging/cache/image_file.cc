#include "paging/cache/image_file.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/status.h"
#include "memory/image_mapping.h"

namespace flockfork {

absl::StatusOr<UniqueFd> CreateImageFileSystem() {
  const UniqueFd context(fsopen("tmpfs", FSOPEN_CLOEXEC));
  if (!context.IsValid()) return MakeErrnoError("fsopen failed; flockforkd needs CAP_SYS_ADMIN");
  // This option fails on a kernel without transparent huge pages.
  fsconfig(context.Get(), FSCONFIG_SET_STRING, "huge", "advise", 0);
  if (fsconfig(context.Get(), FSCONFIG_SET_STRING, "size", "0", 0) != 0 ||
      fsconfig(context.Get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return MakeErrnoError("creating a tmpfs for images failed");
  }
  UniqueFd directory(fsmount(context.Get(), FSMOUNT_CLOEXEC, 0));
  if (!directory.IsValid()) return MakeErrnoError("fsmount of the tmpfs for images failed");
  return directory;
}

absl::StatusOr<std::shared_ptr<ImageFile>> ImageFile::Create(int directory_fd) {
  auto file = std::make_shared<ImageFile>();
  file->writable_fd_.Reset(
      openat(directory_fd, kImageFileName, O_CREAT | O_EXCL | O_RDWR | O_CLOEXEC, S_IRUSR));
  if (!file->writable_fd_.IsValid()) return MakeErrnoError("creating an image file failed");
  file->read_only_fd_.Reset(openat(directory_fd, kImageFileName, O_RDONLY | O_CLOEXEC));
  if (unlinkat(directory_fd, kImageFileName, 0) != 0 || !file->read_only_fd_.IsValid() ||
      ftruncate(file->GetWritableFd(), kSizeBytes) != 0) {
    return MakeErrnoError("preparing an image file failed");
  }
  return file;
}

uint64_t ImageFile::GetAllocatedBytes() const {
  struct stat attributes {};
  fstat(writable_fd_.Get(), &attributes);
  return attributes.st_blocks * S_BLKSIZE;
}

void ImageFile::PunchHole(AddressRange range) const {
  // A failure only leaves the memory allocated.
  TEMP_FAILURE_RETRY(fallocate(writable_fd_.Get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                               range.address, range.size_bytes));
}

}  // namespace flockfork
