#include "paging/cache/backing_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/status.h"
#include "memory/image_mapping.h"

namespace flockfork {

void PunchFileHole(int fd, uint64_t offset, uint64_t size_bytes) {
  TEMP_FAILURE_RETRY(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size_bytes));
}

absl::StatusOr<std::shared_ptr<BackingFile>> BackingFile::Create(int directory_fd,
                                                                 const std::string& name) {
  if (mknodat(directory_fd, name.c_str(), S_IFREG | S_IRUSR, 0) != 0) {
    return MakeErrnoError("creating the backing file of an image failed");
  }
  auto file = Open(directory_fd, name);
  if (file.ok() && !(*file)->AcquireFileLock()) return MakeErrnoError("locking %s failed", name);
  return file;
}

absl::StatusOr<std::shared_ptr<BackingFile>> BackingFile::Open(int directory_fd,
                                                               const std::string& name) {
  auto file = std::make_shared<BackingFile>();
  // A mapping is named after the link through which its file was opened.
  if (linkat(directory_fd, name.c_str(), directory_fd, kImageFileName, 0) != 0) {
    return MakeErrnoError("linking the backing file %s failed", name);
  }
  file->writable_fd_.Reset(openat(directory_fd, kImageFileName, O_RDWR | O_CLOEXEC));
  file->read_only_fd_.Reset(openat(directory_fd, kImageFileName, O_RDONLY | O_CLOEXEC));
  if (unlinkat(directory_fd, kImageFileName, 0) != 0 || !file->read_only_fd_.IsValid() ||
      !file->writable_fd_.IsValid() || ftruncate(file->GetWritableFd(), kSizeBytes) != 0) {
    return MakeErrnoError("opening the backing file %s failed", name);
  }
  return file;
}

// Each mapping holds the open file description, and with it the lock.
bool BackingFile::AcquireFileLock() const {
  return flock(read_only_fd_.Get(), LOCK_EX | LOCK_NB) == 0;
}

uint64_t BackingFile::GetAllocatedBytes() const {
  struct stat attributes {};
  fstat(writable_fd_.Get(), &attributes);
  return attributes.st_blocks * S_BLKSIZE;
}

void BackingFile::PunchHole(AddressRange range) const {
  PunchFileHole(writable_fd_.Get(), range.address, range.size_bytes);
}

}  // namespace flockfork
