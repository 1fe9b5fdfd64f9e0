#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "paging/region_table.h"
#include "proto/image.pb.h"

namespace flockfork {

// Follows the mremap, munmap and madvise calls of one address space. Does no I/O. Not thread-safe.
//
// The kernel queues an event after it has released the address space's lock, so events of
// different threads can arrive out of order: thread 2's move into a hole can precede thread 1's
// unmap event for that hole. Applying them in arrival order would drop the moved pages, which would
// then read as zeros. Each move therefore starts a new layer, and a later event applies to the
// oldest layer that it overlaps. Settle merges the layers once no event is outstanding.
class MappingTracker {
 public:
  explicit MappingTracker(const proto::ImageLayout& layout);

  void HandleMove(AddressRange source, uint64_t destination_address);
  void HandleUnmap(AddressRange range);
  void HandleDiscard(AddressRange range);

  // Turns `range` into zeros whatever its kind, as MADV_WIPEONFORK does in a child.
  void Wipe(AddressRange range);

  // Call while the kernel has no outstanding event. `is_mapped(address)` returns whether the page
  // is registered, or std::nullopt if a new event is outstanding, which leaves the tracker as is.
  void Settle(absl::FunctionRef<std::optional<bool>(uint64_t address)> is_mapped);

  bool IsSettled() const { return layers_.size() == 1; }

  // Complete only if IsSettled(). A registered address outside every region is zero: each move is
  // reported, so only the growth of a stack or of a remapped range can have added it.
  const RegionTable& GetRegions() const { return layers_.front().regions; }

  // Returns the parts within `range` of all regions, settled or not. They can overlap.
  std::vector<Region> FindInAllLayers(AddressRange range) const;

 private:
  struct Layer {
    RegionTable regions;
    // Overlaps with unmap events that were attributed to an older layer.
    std::vector<AddressRange> unconfirmed_ranges;
  };

  std::vector<Layer> layers_;  // Oldest first.
};

}  // namespace flockfork
