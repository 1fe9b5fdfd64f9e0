#pragma once

#include <vector>

#include "base/page.h"
#include "base/unique_fd.h"

namespace flockfork {

// What the pager knows, and the kernel does not, about the memory of a clone or of one of its
// fork(2) descendants. Arriving pages never invalidate it. Ranges are sorted.
struct InheritedMemory {
  // Here a page that is not resident holds image data, although it looks untouched.
  std::vector<AddressRange> unfetched_ranges;
  // The parts of former file mappings that the image holds, which excludes their growth.
  std::vector<AddressRange> file_ranges;
  UniqueFd userfaultfd;  // A duplicate, which must not be read.
};

}  // namespace flockfork
