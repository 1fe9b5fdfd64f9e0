#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <utility>
#include <vector>

#include "paging/cache/region_table.h"
#include "paging/fault/shrinking_moves.h"
#include "proto/image.pb.h"

namespace flockfork {

// Follows the mremap, munmap and madvise calls of one address space. Does no I/O. Not thread-safe.
//
// The kernel queues an event after it has released the address space's lock, so events of
// different threads can arrive out of order: thread 2's move into a hole can precede thread 1's
// unmap event for that hole. Applying them in arrival order would drop the moved pages, which would
// then read as zeros. Each move therefore starts a new layer, and a later event applies, at each
// address, to the oldest layer there. Settle merges the layers once no event is outstanding.
//
// That attribution can be wrong in two ways. If the newer occupant of an address leaves it too
// before the next Settle, the two events could be swapped. And a mapping that grows raises no
// event, so its late event can take along a newer occupant of the grown part. The Handle methods
// and Settle return the regions that may thus be misplaced, normally none. The caller must stop the
// process if one of their pages is still missing. See journal/address-space-tracking.md.
class MappingTracker {
 public:
  explicit MappingTracker(const proto::ImageLayout& layout);

  [[nodiscard]] std::vector<Region> HandleMove(AddressRange source, uint64_t destination_address);
  [[nodiscard]] std::vector<Region> HandleUnmap(AddressRange range);
  [[nodiscard]] std::vector<Region> HandleDiscard(AddressRange range);

  // Linux 6.1 reports a shrinking move with its old size, and then unmaps the source in up to two
  // parts. MREMAP_DONTUNMAP and munmap raise the same events, so only `moves` can tell. Call this
  // before HandleUnmap(range), and before merging the move, to correct the move's size.
  [[nodiscard]] std::vector<Region> CorrectMoveSize(AddressRange range,
                                                    const ShrinkingMoves& moves);

  // Turns `range` into zeros whatever its kind, as MADV_WIPEONFORK does in a child.
  void Wipe(AddressRange range) { ReplaceRegions({.range = range}); }
  // Gives the tracked addresses within `replacement` its kind and its pages.
  void ReplaceRegions(const Region& replacement);
  // Removes `range`, as MADV_DONTFORK does in a child.
  void Remove(AddressRange range);
  // Makes `range` a region of Region::Kind::kUnknown.
  void MarkUnknown(AddressRange range);
  // For the tracker of a new fork(2) child. An event can overtake the fork event although it took
  // effect later. Marks the ranges of each unsettled event whose source `is_mapped` in the child.
  void MarkOvertakingEvents(absl::FunctionRef<bool(uint64_t address)> is_mapped);

  // Call while the kernel has no outstanding event. `is_mapped(address)` returns whether the page
  // is registered, or std::nullopt if a new event is outstanding, which leaves the tracker as is.
  [[nodiscard]] std::vector<Region> Settle(
      absl::FunctionRef<std::optional<bool>(uint64_t address)> is_mapped);
  // Settles without probes. The events since the last Settle must have arrived in order.
  void MergeLayers();

  bool IsSettled() const { return departures_.empty(); }
  bool HasUnsettledMoves() const { return layers_.size() > 1; }

  // Complete only if IsSettled(). A registered address outside every region is growth: each move is
  // reported, so only the growth of a stack or of a remapped range can have added it.
  const RegionTable& GetRegions() const { return layers_.front(); }

  // Returns the parts within `range` of all regions, settled or not. They can overlap.
  std::vector<Region> FindInAllLayers(AddressRange range) const;

 private:
  // A move or unmap event since the last Settle.
  struct Departure {
    AddressRange range;
    bool is_move = false;
    bool is_unmap_expected = false;
    AddressRange destination;  // Of a move, as is the next field.
    size_t destination_layer_index = 0;
    std::vector<Region> regions;        // What it removed, in ascending order.
    std::vector<Region> moved_regions;  // Those of `regions` that came from a newer layer.
    // What it left in newer layers at the addresses of `regions`, each with the layer's index.
    std::vector<std::pair<size_t, AddressRange>> newer_ranges;
  };

  Departure& RemoveOldest(AddressRange range, bool is_move);

  // Returns the regions that are misplaced if an event for `range` took effect before one of
  // `departures_` did.
  std::vector<Region> FindAmbiguousRegions(AddressRange range, bool is_move) const;

  std::vector<RegionTable> layers_;  // Oldest first.
  std::vector<Departure> departures_;
};

}  // namespace flockfork
