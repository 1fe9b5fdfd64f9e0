#include "paging/cache/mapped_extents.h"

#include <algorithm>

#include "paging/page_runs.h"

namespace flockfork {
namespace {

// Each extent and each run of huge blocks takes up to two of the daemon's vm.max_map_count.
constexpr size_t kMaxExtentCount = 256;
constexpr size_t kMaxHugeRunCount = 128;

// Adjacent extents of one kind. They are mapped or copied together, so that the kernel can merge
// their mappings as it can in the parent.
struct ExtentGroup {
  std::vector<Region> regions;
  uint64_t data_page_count = 0;
};

std::vector<ExtentGroup> GroupExtents(const ImageIndex& index,
                                      std::span<const AddressRange> mappable_ranges) {
  std::vector<ExtentGroup> groups;
  Region previous;
  for (const proto::MemoryExtent& extent : index.GetLayout().memory_extents()) {
    const Region region = Region::FromExtent(extent);
    const auto mapping =
        std::ranges::lower_bound(mappable_ranges, region.range.GetEnd(), {}, &AddressRange::GetEnd);
    if (mapping == mappable_ranges.end() || mapping->address > region.range.address) continue;
    if (previous.range.GetEnd() != region.range.address || previous.kind != region.kind) {
      groups.emplace_back();
    }
    previous = groups.back().regions.emplace_back(region);
    groups.back().data_page_count += index.CountDataPages(region.GetPages());
  }
  return groups;
}

std::vector<Region> SelectRegions(const ImageIndex& index, std::vector<ExtentGroup> groups,
                                  uint64_t max_copied_bytes) {
  std::ranges::stable_sort(groups, {}, &ExtentGroup::data_page_count);
  std::vector<Region> regions;
  for (uint64_t total_bytes = 0; const ExtentGroup& group : groups) {
    total_bytes += group.data_page_count * kPageSize;
    if (total_bytes <= max_copied_bytes) continue;
    regions.insert(regions.end(), group.regions.begin(), group.regions.end());
  }
  if (regions.size() > kMaxExtentCount) {
    std::ranges::stable_sort(regions, std::greater(), [&](const Region& region) {
      return index.CountDataPages(region.GetPages());
    });
    regions.resize(kMaxExtentCount);
  }
  return regions;
}

}  // namespace

MappedExtents::MappedExtents(const ImageIndex& index, std::span<const AddressRange> mappable_ranges,
                             uint64_t max_copied_bytes)
    : pages_(index.GetAllPages().page_count), huge_block_pages_(index.GetAllPages().page_count) {
  for (const Region& region :
       SelectRegions(index, GroupExtents(index, mappable_ranges), max_copied_bytes)) {
    regions_.AssignRegion(region);
    pages_.Insert(region.GetPages());
    data_page_count_ += index.CountDataPages(region.GetPages());
    VisitBlocks(region.GetPages(), [&](PageRange block) {
      if (IntersectRanges(block, region.GetPages()) == block &&
          index.IsInDenseBlock(block.first_page)) {
        huge_block_pages_.Insert(block);
      }
    });
  }
  std::vector<PageRange> runs = huge_block_pages_.ListRuns();
  std::ranges::stable_sort(runs, std::greater(), &PageRange::page_count);
  for (size_t rank = kMaxHugeRunCount; rank < runs.size(); ++rank) {
    huge_block_pages_.Erase(runs[rank]);
  }
}

std::optional<PageIndex> MappedExtents::FindPage(uint64_t address) const {
  const std::vector<Region> regions = regions_.FindByAddress({address, kPageSize});
  return regions.empty() ? std::nullopt : std::optional(regions.front().first_page);
}

}  // namespace flockfork
