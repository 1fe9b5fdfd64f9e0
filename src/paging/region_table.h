#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/page.h"

namespace flockfork {

// The source of the missing pages in a page-aligned range of a clone's addresses.
struct Region {
  enum class Kind {
    kAnonymous,   // Image pages, which a discard turns into kZero.
    kFile,        // Image pages of a file mapping, which a discard brings back.
    kFileGrowth,  // Added to a file mapping by mremap(2). The image lacks these bytes.
    kZero,        // Discarded, or added by the growth of an anonymous mapping.
  };

  AddressRange range;
  Kind kind = Kind::kZero;
  PageIndex first_page = 0;  // Meaningful only if HasImagePages().

  bool HasImagePages() const { return kind == Kind::kAnonymous || kind == Kind::kFile; }
  bool IsInFileMapping() const { return kind == Kind::kFile || kind == Kind::kFileGrowth; }
  PageRange GetPages() const { return {first_page, range.size_bytes / kPageSize}; }

  // Each returns the part that lies within `bounds`, which must overlap the region.
  Region ClipToAddresses(AddressRange bounds) const;
  Region ClipToPages(PageRange bounds) const;

  bool operator==(const Region&) const = default;
};

// Disjoint regions, indexed by address and by image page. An image page has at most one address.
class RegionTable {
 public:
  // Replaces whatever `region` overlaps.
  void Assign(const Region& region);

  // Removes and returns the parts of all regions within `range`.
  std::vector<Region> Extract(AddressRange range);

  // Each returns the parts of all regions within `range`, in ascending order.
  std::vector<Region> FindByAddress(AddressRange range) const;
  std::vector<Region> FindByPage(PageRange range) const;

  // Returns the last region that ends at or below `address`.
  std::optional<Region> FindPreceding(uint64_t address) const;

  std::vector<Region> GetAll() const { return FindByAddress({0, UINT64_MAX}); }

 private:
  void Insert(const Region& region);

  std::map<uint64_t, Region> regions_by_end_;
  std::map<PageIndex, Region> regions_by_end_page_;
};

}  // namespace flockfork
