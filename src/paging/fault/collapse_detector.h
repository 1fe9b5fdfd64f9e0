#pragma once

#include <absl/status/status.h>

#include <set>

#include "paging/cache/host_image.h"
#include "paging/fault/region_table.h"
#include "paging/fault/userfaultfd.h"

namespace flockfork {

// Finds a huge page of the image file that exposes unfetched or discarded pages to a process. A
// clone cannot create one, but a privileged process outside it can, with process_madvise(2), and
// the kernel sends no event. See journal/foreign-collapse.md. Not thread-safe.
class CollapseDetector {
 public:
  CollapseDetector(const HostImage& image, const Userfaultfd& userfaultfd)
      : image_(image), userfaultfd_(userfaultfd) {}

  // Checks a bounded number of blocks, continuing after those of the previous call. `regions` must
  // be settled, and no event may be read meanwhile. After an error the process must be killed.
  absl::Status CheckBlocks(const RegionTable& regions);

  void HandleMove(AddressRange destination);

 private:
  // `part` lies within one 2 MiB block.
  bool IsExposed(const Region& part);

  const HostImage& image_;
  const Userfaultfd& userfaultfd_;
  uint64_t next_address_ = 0;
  // The blocks whose discard is known to have taken effect, which happens after its event is read.
  std::set<uint64_t> discarded_block_addresses_;
};

}  // namespace flockfork
