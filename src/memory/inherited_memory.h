#pragma once

#include <functional>
#include <span>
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
  // The parts of `file_ranges` in which the image has an ancestor's write.
  std::vector<AddressRange> written_file_ranges;
  // Reads the image's page for an address in `file_ranges`. Returns false if this host lacks it.
  std::function<bool(uint64_t address, std::span<std::byte> destination)> read_file_page;
  UniqueFd userfaultfd;  // A duplicate, which must not be read.
};

}  // namespace flockfork
