#include "paging/cache/region_table.h"

#include <algorithm>

#include "paging/page_runs.h"

namespace flockfork {

Region Region::FromExtent(const proto::MemoryExtent& extent) {
  return {.range = {extent.address(), extent.page_count() * kPageSize},
          .kind = extent.is_file_backed() ? Kind::kFile : Kind::kAnonymous,
          .first_page = extent.first_page()};
}

Region Region::ClipToAddresses(AddressRange bounds) const {
  const uint64_t address = std::max(range.address, bounds.address);
  const uint64_t end = std::min(range.GetEnd(), bounds.GetEnd());
  const PageIndex page = HasImagePages() ? first_page + (address - range.address) / kPageSize : 0;
  return {{address, end - address}, kind, page};
}

Region Region::ClipToPages(PageRange bounds) const {
  const PageRange pages = IntersectRanges(GetPages(), bounds);
  const uint64_t address = range.address + (pages.first_page - first_page) * kPageSize;
  return {{address, pages.page_count * kPageSize}, kind, pages.first_page};
}

void RegionTable::AssignRegion(const Region& region) {
  Extract(region.range);
  Insert(region);
}

std::vector<Region> RegionTable::Extract(AddressRange range) {
  std::vector<Region> parts = FindByAddress(range);
  for (const Region& part : parts) {
    const Region whole =
        regions_by_end_.extract(regions_by_end_.upper_bound(part.range.address)).mapped();
    if (whole.HasImagePages()) regions_by_end_page_.erase(whole.GetPages().GetEnd());
    if (whole.range.address < part.range.address) {
      Insert(whole.ClipToAddresses({0, part.range.address}));
    }
    if (const uint64_t end = part.range.GetEnd(); end < whole.range.GetEnd()) {
      Insert(whole.ClipToAddresses({end, UINT64_MAX - end}));
    }
  }
  return parts;
}

std::vector<Region> RegionTable::FindByAddress(AddressRange range) const {
  std::vector<Region> parts;
  if (range.size_bytes == 0) return parts;
  for (auto entry = regions_by_end_.upper_bound(range.address);
       entry != regions_by_end_.end() && entry->second.range.address < range.GetEnd(); ++entry) {
    parts.push_back(entry->second.ClipToAddresses(range));
  }
  return parts;
}

std::vector<Region> RegionTable::FindByPage(PageRange range) const {
  std::vector<Region> parts;
  if (range.page_count == 0) return parts;
  for (auto entry = regions_by_end_page_.upper_bound(range.first_page);
       entry != regions_by_end_page_.end() && entry->second.first_page < range.GetEnd(); ++entry) {
    parts.push_back(entry->second.ClipToPages(range));
  }
  return parts;
}

void RegionTable::Insert(const Region& region) {
  if (region.range.size_bytes == 0) return;
  regions_by_end_.emplace(region.range.GetEnd(), region);
  if (region.HasImagePages()) regions_by_end_page_.emplace(region.GetPages().GetEnd(), region);
}

}  // namespace flockfork
