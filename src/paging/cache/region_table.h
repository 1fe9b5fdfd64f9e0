#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/page.h"
#include "proto/image.pb.h"

namespace flockfork {

// The source of the missing pages in a page-aligned range of a clone's addresses.
struct Region {
  enum class Kind {
    kAnonymous,  // Image pages, which a discard turns into kBlank.
    kFile,       // Image pages of a file mapping, which a discard brings back.
    kBlank,      // Discarded, or moved growth, within one mapping. Zeros if that is anonymous.
    kUnknown,    // Remapped by another thread during the fork(2) that created the process.
  };

  static Region FromExtent(const proto::MemoryExtent& extent);

  AddressRange range;
  Kind kind = Kind::kBlank;
  PageIndex first_page = 0;  // Meaningful only if HasImagePages().

  bool HasImagePages() const { return kind == Kind::kAnonymous || kind == Kind::kFile; }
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
  void AssignRegion(const Region& region);

  // Removes and returns the parts of all regions within `range`.
  std::vector<Region> Extract(AddressRange range);

  // Each returns the parts of all regions within `range`, in ascending order.
  std::vector<Region> FindByAddress(AddressRange range) const;
  std::vector<Region> FindByPage(PageRange range) const;

  std::vector<Region> GetAll() const { return FindByAddress({0, UINT64_MAX}); }

 private:
  void Insert(const Region& region);

  std::map<uint64_t, Region> regions_by_end_;
  std::map<PageIndex, Region> regions_by_end_page_;
};

}  // namespace flockfork
