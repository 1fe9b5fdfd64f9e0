#pragma once

#include <algorithm>
#include <functional>
#include <vector>

namespace flockfork {

// Returns the median of `get_value(member)` over `members`, which must not be empty. Of two middle
// values it is the first in the order of `is_better`, so that one of two members can be worse.
template <typename Range, typename Function, typename Compare = std::less<>>
auto FindMedian(const Range& members, Function get_value, Compare is_better = {}) {
  std::vector<decltype(get_value(*members.begin()))> values(members.size());
  std::transform(members.begin(), members.end(), values.begin(), get_value);
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median, is_better);
  return *median;
}

}  // namespace flockfork
