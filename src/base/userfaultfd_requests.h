// The userfaultfd requests that capture, restore and paging share. Each returns false and leaves
// the cause in errno if the kernel refuses it.
#pragma once

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>

#include <cstdint>

#include "base/page.h"

namespace flockfork {

// The registration of anonymous memory that stands for a file mapping in a clone. No page is ever
// write-protected. The mode only marks the mapping: the kernel keeps it through growth, splits,
// moves and fork(2), and never merges the mapping with one that lacks it.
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

}  // namespace flockfork
