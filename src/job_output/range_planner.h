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

// Returns the ascending bounds of ranges with similar sizes, which cover all keys. `samples`
// has one element for each kSampleIntervalBytes.
std::vector<Splitter> SelectSplitters(std::vector<Splitter> samples);

// Returns the index of the range that contains `position`.
inline size_t FindRange(const std::vector<Splitter>& splitters, const Splitter& position) {
  return std::ranges::upper_bound(splitters, position) - splitters.begin() - 1;
}

template <typename Request>
void AddSplitters(const std::vector<Splitter>& splitters, Request& request) {
  for (const Splitter& splitter : splitters) {
    request.add_splitter_keys(splitter.key);
    request.add_splitter_task_indexes(splitter.task_index);
  }
}

template <typename Request>
std::vector<Splitter> ParseSplitters(const Request& request) {
  std::vector<Splitter> splitters(request.splitter_keys_size());
  for (int index = 0; index < request.splitter_keys_size(); ++index) {
    splitters[index] = {request.splitter_keys(index), request.splitter_task_indexes(index)};
  }
  return splitters;
}

}  // namespace flockfork
