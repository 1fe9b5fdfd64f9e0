#include "memory/equal_runs.h"

#include <algorithm>

namespace flockfork {

EqualRuns ComposeRuns(const EqualRuns& runs, const EqualRuns& base_runs) {
  EqualRuns composed_runs;
  for (const EqualRun& run : runs) {
    const PageIndex base_end = run.base_first_page + run.page_count;
    auto base_run = std::ranges::upper_bound(base_runs, run.base_first_page, {}, &EqualRun::GetEnd);
    for (; base_run != base_runs.end() && base_run->first_page < base_end; ++base_run) {
      const PageIndex start = std::max(run.base_first_page, base_run->first_page);
      composed_runs.push_back({run.first_page + (start - run.base_first_page),
                               base_run->base_first_page + (start - base_run->first_page),
                               std::min(base_end, base_run->GetEnd()) - start});
    }
  }
  return composed_runs;
}

EqualRuns InvertRuns(EqualRuns runs) {
  std::ranges::sort(runs, {}, &EqualRun::base_first_page);
  EqualRuns inverted_runs;
  for (const EqualRun& run : runs) {
    const EqualRun inverted{run.base_first_page, run.first_page, run.page_count};
    if (inverted.GetEnd() > inverted.first_page &&
        (inverted_runs.empty() || inverted.first_page >= inverted_runs.back().GetEnd())) {
      inverted_runs.push_back(inverted);
    }
  }
  return inverted_runs;
}

void KeepLongestRuns(EqualRuns& runs, size_t max_count) {
  if (runs.size() <= max_count) return;
  std::ranges::nth_element(runs, runs.begin() + static_cast<ptrdiff_t>(max_count), std::greater(),
                           &EqualRun::page_count);
  runs.resize(max_count);
  std::ranges::sort(runs, {}, &EqualRun::first_page);
}

}  // namespace flockfork
