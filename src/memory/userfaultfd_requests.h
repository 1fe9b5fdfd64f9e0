// The userfaultfd requests that capture, restore and paging share. Each returns false and leaves
// the cause in errno if the kernel refuses it.
#pragma once

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>

#include <cerrno>
#include <cstdint>

#include "base/page.h"

namespace flockfork {

// The registration of a clone's shared memory, and of memory that stands for a file mapping. No
// page is ever write-protected. The mode only marks the mapping: the kernel keeps it through
// growth, splits, moves and fork(2), and never merges the mapping with one that lacks it.
inline constexpr uint64_t kFileMappingRegisterMode =
    UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP;

// Must be the first request on the userfaultfd `fd`. `features` are UFFD_FEATURE_* bits.
inline bool EnableUserfaultfd(int fd, uint64_t features = 0) {
  uffdio_api request{.api = UFFD_API, .features = features};
  return ioctl(fd, UFFDIO_API, &request) == 0;
}

// Changes nothing where `range` is registered with `fd` in `mode`. Fails if a part is registered
// with another userfaultfd. If `mode` lacks a bit of the present registration, Linux 6.1 clears
// that bit and Linux 7.3 fails.
inline bool RegisterWithUserfaultfd(int fd, AddressRange range,
                                    uint64_t mode = UFFDIO_REGISTER_MODE_MISSING) {
  uffdio_register request{.range = {range.address, range.size_bytes}, .mode = mode};
  return ioctl(fd, UFFDIO_REGISTER, &request) == 0;
}

inline uint64_t MapInaccessiblePage() {
  return reinterpret_cast<uint64_t>(
      mmap(nullptr, kPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

// Returns the errno value of a UFFDIO_COPY that cannot succeed, because its source is unreadable.
inline int CopyUnreadablePage(int fd, uint64_t address, uint64_t mode) {
  static const uint64_t kSource = MapInaccessiblePage();
  uffdio_copy request{.dst = address, .src = kSource, .len = kPageSize, .mode = mode};
  ioctl(fd, UFFDIO_COPY, &request);
  return errno;
}

// In the order of the kernel's checks, returns EAGAIN while an event is outstanding, ESRCH if the
// address space has ended, ENOENT if no userfaultfd at all is registered at `address`, EINVAL if
// the registration lacks UFFDIO_REGISTER_MODE_WP, and EFAULT or EEXIST if it has that mode.
inline int ProbeRegistration(int fd, uint64_t address) {
  return CopyUnreadablePage(fd, address, UFFDIO_COPY_MODE_WP);
}

// Returns whether a result of ProbeRegistration stands for kFileMappingRegisterMode.
inline bool IsFileMappingProbeResult(int error_number) {
  return error_number == EFAULT || error_number == EEXIST;
}

}  // namespace flockfork
