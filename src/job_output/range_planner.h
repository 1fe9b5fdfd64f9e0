#pragma once

#include "genomics/alignments/sort_format.h"

namespace flockfork {

// A position in the sorted output. It has no ordinal within the task, so a task that runs again and
// writes its records in another order still has the same records on each side.
struct Splitter {
  SortKey key = 0;
  uint64_t task_index = 0;

  auto operator<=>(const Splitter&) const = default;

  // Returns the least key that is not before this position for a record of `record_task_index`.
  SortKey GetKeyBound(uint64_t record_task_index) const {
    return record_task_index < task_index ? key + 1 : key;
  }
};

// Returns the ascending bounds of ranges with about equal sizes, which cover all keys. `samples`
// has one element for each kSampleIntervalBytes.
std::vector<Splitter> SelectSplitters(std::vector<Splitter> samples);

}  // namespace flockfork
