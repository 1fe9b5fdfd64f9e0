// The registered files of CloneUserfaultfds::reference_ring, which live as long as any process of
// the clone.
#pragma once

#include <linux/io_uring.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/status.h"

namespace flockfork {

// The first slots hold FUSE connections, and the others userfaultfds.
enum RingSlot : uint32_t { kFileViewSlot, kServedFilesSlot, kFirstUserfaultfdSlot };

inline absl::Status SetRingSlot(int ring_fd, uint32_t slot, int fd) {
  const io_uring_files_update update{.offset = slot, .fds = reinterpret_cast<uintptr_t>(&fd)};
  if (syscall(SYS_io_uring_register, ring_fd, IORING_REGISTER_FILES_UPDATE, &update, 1) == 1) {
    return absl::OkStatus();
  }
  return MakeErrnoError("IORING_REGISTER_FILES_UPDATE(slot=%d, fd=%d) failed", slot, fd);
}

}  // namespace flockfork
