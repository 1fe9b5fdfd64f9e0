#pragma once

#include <vector>

#include "base/page.h"

namespace flockfork {

// An immutable set of addresses, as sorted ranges that neither overlap nor touch.
class RangeSet {
 public:
  RangeSet() = default;
  // `ranges` may be unsorted, empty or overlapping, but must not wrap around.
  explicit RangeSet(std::vector<AddressRange> ranges);

  const std::vector<AddressRange>& GetRanges() const { return ranges_; }

  RangeSet Unite(const RangeSet& other) const;
  RangeSet Subtract(const RangeSet& other) const;

  // Returns the parts of `range` that are in the set, and those that are not.
  std::vector<AddressRange> FindOverlaps(AddressRange range) const;
  std::vector<AddressRange> FindGaps(AddressRange range) const;

 private:
  std::vector<AddressRange> ranges_;
};

}  // namespace flockfork
