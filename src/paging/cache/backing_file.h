#pragma once

#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <array>
#include <memory>
#include <string>

#include "base/page.h"
#include "base/unique_fd.h"

namespace flockfork {

// A failure only leaves the memory allocated.
void PunchFileHole(int fd, uint64_t offset, uint64_t size_bytes);

// A sparse tmpfs file whose offsets are guest addresses. It outlives the daemon. Thread-safe.
class BackingFile {
 public:
  // The growth of any mapping stays within the file, where userfaultfd can answer it.
  static constexpr uint64_t kSizeBytes = uint64_t{1} << 48;

  // `directory_fd` is a result of CreateImageFileSystem. Calls for it must not overlap.
  static absl::StatusOr<std::shared_ptr<BackingFile>> Create(int directory_fd,
                                                             const std::string& name);
  // Opens the file of an earlier daemon. AcquireFileLock must succeed before the file is changed or
  // mapped.
  static absl::StatusOr<std::shared_ptr<BackingFile>> Open(int directory_fd,
                                                           const std::string& name);

  // Fails while an earlier daemon has the file open, or one of its processes still maps it.
  bool AcquireFileLock() const;

  int GetWritableFd() const { return writable_fd_.Get(); }
  int GetReadOnlyFd() const { return read_only_fd_.Get(); }
  uint64_t GetAllocatedBytes() const;
  void PunchHole(AddressRange range) const;

  // Exclusive while the 2 MiB block at `offset` moves to a huge page, and shared while its small
  // pages are read, written or mapped.
  absl::Mutex& GetBlockMutex(uint64_t offset) const {
    return block_mutexes_[offset / kHugePageSize % block_mutexes_.size()];
  }

 private:
  mutable std::array<absl::Mutex, 256> block_mutexes_;
  UniqueFd writable_fd_;
  UniqueFd read_only_fd_;
};

}  // namespace flockfork
