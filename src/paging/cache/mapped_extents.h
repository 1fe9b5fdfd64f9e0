#pragma once

#include <optional>
#include <span>
#include <vector>

#include "memory/page_set.h"
#include "paging/cache/region_table.h"
#include "paging/image_index.h"

namespace flockfork {

// The memory extents that processes map from the image file. Each process gets a copy of the
// others, as anonymous memory. Immutable.
class MappedExtents {
 public:
  // `mappable_ranges` are the sorted mappings that a file mapping can stand for. The smallest
  // extents, with up to `max_copied_bytes` of data in total, are not mapped either.
  MappedExtents(const ImageIndex& index, std::span<const AddressRange> mappable_ranges,
                uint64_t max_copied_bytes);

  // The extents at the parent's addresses, which are their offsets in the file.
  const RegionTable& GetRegions() const { return regions_; }
  const PageSet& GetPages() const { return pages_; }
  // The pages of the dense 2 MiB blocks that lie within one extent.
  const PageSet& GetHugeBlockPages() const { return huge_block_pages_; }
  uint64_t GetDataPageCount() const { return data_page_count_; }

  std::optional<PageIndex> FindPage(uint64_t address) const;

 private:
  RegionTable regions_;
  PageSet pages_;
  PageSet huge_block_pages_;
  uint64_t data_page_count_ = 0;
};

}  // namespace flockfork
