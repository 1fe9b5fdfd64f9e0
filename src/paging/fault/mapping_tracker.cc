#include "paging/fault/mapping_tracker.h"

#include <algorithm>
#include <span>
#include <utility>

namespace flockfork {
namespace {

bool Overlap(AddressRange left, AddressRange right) {
  return left.address < right.GetEnd() && right.address < left.GetEnd();
}

bool IsProperPrefixOrSuffix(AddressRange part, AddressRange whole) {
  return part.size_bytes < whole.size_bytes &&
         (part.address == whole.address || part.GetEnd() == whole.GetEnd());
}

void Append(const std::vector<Region>& regions, std::vector<Region>& destination) {
  destination.insert(destination.end(), regions.begin(), regions.end());
}

}  // namespace

MappingTracker::MappingTracker(const proto::ImageLayout& layout) : layers_(1) {
  for (const proto::MemoryExtent& extent : layout.memory_extents()) {
    layers_.front().AssignRegion(Region::FromExtent(extent));
  }
}

std::vector<Region> MappingTracker::HandleMove(AddressRange source, uint64_t destination_address) {
  std::vector<Region> ambiguous_regions = FindAmbiguousRegions(source, /*is_move=*/true);
  Departure& departure = RemoveOldest(source, /*is_move=*/true);
  departure.destination = {destination_address, source.size_bytes};
  departure.destination_layer_index = layers_.size();
  RegionTable& layer = layers_.emplace_back();
  layer.AssignRegion({.range = departure.destination});
  for (Region region : departure.regions) {
    region.range.address += destination_address - source.address;
    layer.AssignRegion(region);
  }
  return ambiguous_regions;
}

std::vector<Region> MappingTracker::HandleUnmap(AddressRange range) {
  // Except with MREMAP_DONTUNMAP, an unmap event for its source follows each move.
  for (Departure& departure : departures_) {
    if (departure.range == range && std::exchange(departure.is_unmap_expected, false)) return {};
  }
  // With that flag, this event makes room for a new occupant, whose unmap event must be applied.
  for (Departure& departure : departures_) {
    if (Overlap(departure.range, range)) departure.is_unmap_expected = false;
  }
  std::vector<Region> ambiguous_regions = FindAmbiguousRegions(range, /*is_move=*/false);
  RemoveOldest(range, /*is_move=*/false);
  return ambiguous_regions;
}

std::vector<Region> MappingTracker::CorrectMoveSize(AddressRange range,
                                                    const ShrinkingMoves& moves) {
  const auto move = std::find_if(departures_.rbegin(), departures_.rend(), [&](const auto& other) {
    return other.is_unmap_expected && IsProperPrefixOrSuffix(range, other.range);
  });
  if (move == departures_.rend()) return {};
  const auto has_later_move = [&](AddressRange Departure::*side, AddressRange bounds) {
    return std::any_of(departures_.rbegin(), move, [&](const Departure& later) {
      return later.is_move && Overlap(later.*side, bounds);
    });
  };
  const bool is_prefix = range.address == move->range.address;
  const AddressRange kept_range{move->destination.address,
                                is_prefix ? range.size_bytes : range.address - move->range.address};
  if (std::ranges::none_of(moves.calls, [&](const ShrinkingMove& call) {
        return call.source == move->range && call.destination == kept_range;
      })) {
    if (moves.is_complete || has_later_move(&Departure::destination, range)) return {};
    return FindInAllLayers(move->destination);
  }
  const AddressRange excess_range{kept_range.GetEnd(),
                                  move->destination.GetEnd() - kept_range.GetEnd()};
  // Another thread's move may have taken along regions that never were at its source.
  std::vector<Region> ambiguous_regions;
  if (has_later_move(&Departure::range, excess_range)) ambiguous_regions = move->regions;
  layers_[move->destination_layer_index].Extract(excess_range);
  move->destination = kept_range;
  move->range.size_bytes = kept_range.size_bytes;
  if (!is_prefix) departures_.push_back({.range = range, .is_unmap_expected = true});
  return ambiguous_regions;
}

std::vector<Region> MappingTracker::HandleDiscard(AddressRange range) {
  // Where layers overlap, the older region may belong to a move that is not yet reported.
  std::vector<Region> ambiguous_regions;
  RegionTable older_regions;
  for (RegionTable& layer : layers_) {
    for (const Region& region : layer.FindByAddress(range)) {
      Append(older_regions.FindByAddress(region.range), ambiguous_regions);
      older_regions.AssignRegion(region);
      if (region.kind == Region::Kind::kAnonymous) layer.AssignRegion({.range = region.range});
    }
  }
  return ambiguous_regions;
}

void MappingTracker::ReplaceRegions(const Region& replacement) {
  for (RegionTable& layer : layers_) {
    for (const Region& region : layer.FindByAddress(replacement.range)) {
      layer.AssignRegion(replacement.ClipToAddresses(region.range));
    }
  }
}

void MappingTracker::Remove(AddressRange range) {
  for (RegionTable& layer : layers_) layer.Extract(range);
}

void MappingTracker::MarkUnknown(AddressRange range) {
  Remove(range);
  layers_.front().AssignRegion({.range = range, .kind = Region::Kind::kUnknown});
}

void MappingTracker::MarkOvertakingEvents(absl::FunctionRef<bool(uint64_t)> is_mapped) {
  for (const Departure& departure : departures_) {
    for (const Region& region : departure.regions) {
      if (!region.HasImagePages() || !FindInAllLayers({region.range.address, kPageSize}).empty() ||
          !is_mapped(region.range.address)) {
        continue;
      }
      MarkUnknown(region.range);
      MarkUnknown(departure.destination);
    }
  }
}

std::vector<Region> MappingTracker::Settle(
    absl::FunctionRef<std::optional<bool>(uint64_t)> is_mapped) {
  std::vector<Region> ambiguous_regions;
  for (const Departure& departure : departures_) {
    // One munmap can also have covered an old and a moved region.
    for (const auto& [layer_index, range] : departure.newer_ranges) {
      const std::optional<bool> is_range_mapped = is_mapped(range.address);
      if (!is_range_mapped.has_value()) return {};
      if (!*is_range_mapped) layers_[layer_index].Extract(range);
    }
    // Either a mapping has grown into the vacated range, or the region has never left it.
    for (const Region& region : departure.moved_regions) {
      if (!FindInAllLayers({region.range.address, kPageSize}).empty()) continue;
      const std::optional<bool> is_range_mapped = is_mapped(region.range.address);
      if (!is_range_mapped.has_value()) return {};
      if (*is_range_mapped) ambiguous_regions.push_back(region);
    }
  }
  MergeLayers();
  return ambiguous_regions;
}

void MappingTracker::MergeLayers() {
  for (const RegionTable& layer : std::span(layers_).subspan(1)) {
    for (const Region& region : layer.GetAll()) layers_.front().AssignRegion(region);
  }
  layers_.resize(1);
  departures_.clear();
}

std::vector<Region> MappingTracker::FindInAllLayers(AddressRange range) const {
  std::vector<Region> regions;
  for (const RegionTable& layer : layers_) Append(layer.FindByAddress(range), regions);
  return regions;
}

MappingTracker::Departure& MappingTracker::RemoveOldest(AddressRange range, bool is_move) {
  Departure departure{.range = range, .is_move = is_move, .is_unmap_expected = is_move};
  for (size_t layer_index = 0; layer_index < layers_.size(); ++layer_index) {
    RegionTable& layer = layers_[layer_index];
    RegionTable candidates;
    for (const Region& region : layer.FindByAddress(range)) candidates.AssignRegion(region);
    for (const Region& older : departure.regions) {
      for (const Region& region : candidates.Extract(older.range)) {
        departure.newer_ranges.emplace_back(layer_index, region.range);
      }
    }
    for (const Region& region : candidates.GetAll()) {
      layer.Extract(region.range);
      departure.regions.push_back(region);
      if (layer_index > 0) departure.moved_regions.push_back(region);
    }
  }
  std::ranges::sort(departure.regions, {},
                    [](const Region& region) { return region.range.address; });
  return departures_.emplace_back(std::move(departure));
}

std::vector<Region> MappingTracker::FindAmbiguousRegions(AddressRange range, bool is_move) const {
  const AddressRange first_page{range.address, kPageSize};
  const bool is_start_known = !FindInAllLayers(first_page).empty();
  std::vector<Region> regions;
  for (const Departure& earlier : departures_) {
    // The order of two unmap events does not matter.
    if (!is_move && !earlier.is_move) continue;
    const bool has_spared_range = std::ranges::any_of(
        earlier.newer_ranges, [&](const auto& newer) { return Overlap(newer.second, range); });
    // A mapping that grows into a hole raises no event, so its next event can take along the
    // regions of the hole's earlier occupant, whose own event then finds nothing.
    const bool has_taken_start =
        !is_start_known && std::ranges::any_of(earlier.regions, [&](const Region& region) {
          return Overlap(region.range, first_page);
        });
    if (has_spared_range || has_taken_start) {
      Append(earlier.regions, regions);
      Append(FindInAllLayers(range), regions);
    }
  }
  return regions;
}

}  // namespace flockfork
