// Runs of pages that are equal in two images.
#pragma once

#include <span>
#include <vector>

#include "base/page.h"

namespace flockfork {

struct EqualRun {
  PageIndex first_page = 0;
  PageIndex base_first_page = 0;
  uint64_t page_count = 0;

  PageIndex GetEnd() const { return first_page + page_count; }
  bool operator==(const EqualRun&) const = default;
};

// Sorted by first_page, without overlaps.
using EqualRuns = std::vector<EqualRun>;

// `runs` relate an image to a base, and `base_runs` relate that base to an older image. Returns the
// runs that relate the image to the older one.
EqualRuns ComposeRuns(const EqualRuns& runs, const EqualRuns& base_runs);

// Returns the runs that relate the base to the image. Omits a run whose base pages overlap
// another's.
EqualRuns InvertRuns(EqualRuns runs);

// Removes all but the `max_count` longest runs.
void KeepLongestRuns(EqualRuns& runs, size_t max_count);

}  // namespace flockfork
