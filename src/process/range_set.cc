#include "process/range_set.h"

#include <algorithm>

namespace flockfork {

RangeSet::RangeSet(std::vector<AddressRange> ranges) {
  std::ranges::sort(ranges, {}, &AddressRange::address);
  for (const AddressRange& range : ranges) {
    if (range.size_bytes == 0) continue;
    if (ranges_.empty() || range.address > ranges_.back().GetEnd()) {
      ranges_.push_back(range);
    } else if (range.GetEnd() > ranges_.back().GetEnd()) {
      ranges_.back().size_bytes = range.GetEnd() - ranges_.back().address;
    }
  }
}

RangeSet RangeSet::Unite(const RangeSet& other) const {
  std::vector<AddressRange> ranges = ranges_;
  ranges.insert(ranges.end(), other.ranges_.begin(), other.ranges_.end());
  return RangeSet(std::move(ranges));
}

RangeSet RangeSet::Subtract(const RangeSet& other) const {
  RangeSet difference;
  for (const AddressRange& range : ranges_) {
    for (const AddressRange& gap : other.FindGaps(range)) difference.ranges_.push_back(gap);
  }
  return difference;
}

std::vector<AddressRange> RangeSet::FindOverlaps(AddressRange range) const {
  std::vector<AddressRange> overlaps;
  if (range.size_bytes == 0) return overlaps;
  auto member = std::ranges::upper_bound(ranges_, range.address, {}, &AddressRange::GetEnd);
  for (; member != ranges_.end() && member->address < range.GetEnd(); ++member) {
    const uint64_t start = std::max(member->address, range.address);
    overlaps.push_back({start, std::min(member->GetEnd(), range.GetEnd()) - start});
  }
  return overlaps;
}

std::vector<AddressRange> RangeSet::FindGaps(AddressRange range) const {
  std::vector<AddressRange> gaps;
  uint64_t start = range.address;
  for (const AddressRange& overlap : FindOverlaps(range)) {
    if (overlap.address > start) gaps.push_back({start, overlap.address - start});
    start = overlap.GetEnd();
  }
  if (start < range.GetEnd()) gaps.push_back({start, range.GetEnd() - start});
  return gaps;
}

}  // namespace flockfork
