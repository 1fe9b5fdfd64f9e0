#include "paging/mapping_tracker.h"

#include <algorithm>
#include <iterator>
#include <span>
#include <utility>

namespace flockfork {

MappingTracker::MappingTracker(const proto::ImageLayout& layout) : layers_(1) {
  for (const proto::MemoryExtent& extent : layout.memory_extents()) {
    layers_.front().regions.Assign(
        {.range = {extent.address(), extent.page_count() * kPageSize},
         .kind = extent.is_file_backed() ? Region::Kind::kFile : Region::Kind::kAnonymous,
         .first_page = extent.first_page()});
  }
}

void MappingTracker::HandleMove(AddressRange source, uint64_t destination_address) {
  Layer moved;
  moved.regions.Assign({.range = {destination_address, source.size_bytes}});
  const auto origin = std::ranges::find_if(layers_, [&](const Layer& layer) {
    return std::ranges::any_of(layer.regions.FindByAddress(source), [](const Region& region) {
      return region.kind != Region::Kind::kVacated;
    });
  });
  if (origin != layers_.end()) {
    for (Region region : origin->regions.Extract(source)) {
      region.range.address += destination_address - source.address;
      if (region.kind != Region::Kind::kVacated) moved.regions.Assign(region);
    }
  }
  (origin != layers_.end() ? *origin : layers_.back())
      .regions.Assign({.range = source, .kind = Region::Kind::kVacated});
  layers_.push_back(std::move(moved));
}

void MappingTracker::HandleUnmap(AddressRange range) {
  bool is_attributed = false;
  for (Layer& layer : layers_) {
    if (!is_attributed) {
      is_attributed = !layer.regions.Extract(range).empty();
      continue;
    }
    for (const Region& region : layer.regions.FindByAddress(range)) {
      layer.unconfirmed_ranges.push_back(region.range);
    }
  }
}

void MappingTracker::HandleDiscard(AddressRange range) {
  for (Layer& layer : layers_) {
    for (const Region& region : layer.regions.FindByAddress(range)) {
      if (region.kind == Region::Kind::kAnonymous) layer.regions.Assign({.range = region.range});
    }
  }
}

void MappingTracker::Wipe(AddressRange range) {
  for (Layer& layer : layers_) {
    for (const Region& region : layer.regions.FindByAddress(range)) {
      layer.regions.Assign({.range = region.range});
    }
  }
}

void MappingTracker::Settle(absl::FunctionRef<std::optional<bool>(uint64_t)> is_mapped) {
  for (Layer& layer : layers_) {
    for (; !layer.unconfirmed_ranges.empty(); layer.unconfirmed_ranges.pop_back()) {
      const AddressRange range = layer.unconfirmed_ranges.back();
      const std::optional<bool> is_range_mapped = is_mapped(range.address);
      if (!is_range_mapped.has_value()) return;
      if (!*is_range_mapped) layer.regions.Extract(range);
    }
  }
  for (const Layer& layer : std::span(layers_).subspan(1)) {
    for (const Region& region : layer.regions.GetAll()) layers_.front().regions.Assign(region);
  }
  layers_.resize(1);
}

std::vector<Region> MappingTracker::FindInAllLayers(AddressRange range) const {
  std::vector<Region> regions;
  for (const Layer& layer : layers_) {
    std::ranges::copy(layer.regions.FindByAddress(range), std::back_inserter(regions));
  }
  return regions;
}

}  // namespace flockfork
