#include "paging/cache/backing_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/status.h"
#include "memory/image_mapping.h"

namespace flockfork {

absl::StatusOr<std::shared_ptr<BackingFile>> BackingFile::Create(int directory_fd) {
  auto file = std::make_shared<BackingFile>();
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

uint64_t BackingFile::GetAllocatedBytes() const {
  struct stat attributes {};
  fstat(writable_fd_.Get(), &attributes);
  return attributes.st_blocks * S_BLKSIZE;
}

void BackingFile::PunchHole(AddressRange range) const {
  // A failure only leaves the memory allocated.
  TEMP_FAILURE_RETRY(fallocate(writable_fd_.Get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                               range.address, range.size_bytes));
}

}  // namespace flockfork
