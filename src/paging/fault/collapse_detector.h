#pragma once

#include <absl/status/status.h>

#include <map>
#include <optional>
#include <set>

#include "base/time.h"
#include "paging/cache/host_image.h"
#include "paging/cache/region_table.h"
#include "paging/fault/userfaultfd.h"

namespace flockfork {

// How often the machine has mapped a huge page of a file, as of the first call of ReadOnce.
class HugeMappingCount {
 public:
  std::optional<uint64_t> ReadOnce();

 private:
  bool has_read_ = false;
  std::optional<uint64_t> count_;
};

// Finds a huge page of the image file that exposes unfetched or discarded pages to a process. The
// kernel sends no event for one. MADV_NOHUGEPAGE keeps other processes from creating it, and this
// is a second check. See journal/foreign-collapse.md. Not thread-safe.
class CollapseDetector {
 public:
  CollapseDetector(const HostImage& image, const Userfaultfd& userfaultfd)
      : image_(image), userfaultfd_(userfaultfd) {}

  // Checks a bounded number of blocks, continuing after those of the previous call. `regions` must
  // be settled, and no event may be read meanwhile. After an error the process must be killed.
  absl::Status CheckBlocks(const RegionTable& regions);

  // The same for all blocks. Does nothing if the machine has mapped no huge page of a file since
  // the previous call.
  absl::Status CheckAllBlocks(const RegionTable& regions, HugeMappingCount& count);

  void HandleMove(AddressRange destination);
  // `range` was mapped from the image, and a discard of it has been reported.
  void HandleDiscard(AddressRange range, TimePoint now);
  // Notes which recent discards have taken effect. Returns false if it should be called again soon.
  bool ConfirmDiscards(TimePoint now);

 private:
  absl::Status CheckBlocksFrom(uint64_t& next_address, size_t max_block_count,
                               const RegionTable& regions);
  // `part` lies within one 2 MiB block.
  bool IsExposed(const Region& part);

  const HostImage& image_;
  const Userfaultfd& userfaultfd_;
  uint64_t next_address_ = 0;
  std::optional<uint64_t> checked_mapping_count_;
  std::map<uint64_t, TimePoint> confirmation_deadlines_;  // By block address.
  // The blocks whose discard is known to have taken effect, which happens after its event is read.
  std::set<uint64_t> discarded_block_addresses_;
};

}  // namespace flockfork
