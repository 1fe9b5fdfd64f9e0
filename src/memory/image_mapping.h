// How a process maps its host's image. See docs/paging.md.
#pragma once

#include <vector>

#include "base/page.h"

namespace flockfork {

struct ImageMapping {
  // A read-only descriptor of the image file, whose offsets are guest addresses. Not owned.
  int fd = -1;
  // The ranges to map privately from that file, sorted. Each lies within one private mapping.
  std::vector<AddressRange> ranges;
  // The 2 MiB blocks of `ranges` that are complete in the file. They are populated before the
  // registration with userfaultfd, after which only the pager makes a page of the file accessible.
  std::vector<AddressRange> complete_ranges;
};

inline constexpr int kAdviceCollapse = 25;  // MADV_COLLAPSE, which glibc 2.36 does not define.

inline constexpr char kImageFileName[] = "flockfork-image";
// The name of such a mapping in /proc/PID/maps. It stands for anonymous memory.
inline constexpr char kImageMappingName[] = "/flockfork-image (deleted)";

// A process turns a mapping of the image file into anonymous memory by moving it to this address
// with MREMAP_DONTUNMAP, and then moving a copy back. In between, the pager answers no fault at the
// original address, so other threads wait and lose no write.
inline constexpr uint64_t kConversionAddress = 0x550f'f0c4'f000;

}  // namespace flockfork
