#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <utility>

#include "base/time.h"
#include "transport/wire/datagram.h"

namespace flockfork {

// Consecutive datagrams that are missing, and that have the same history.
struct Gap {
  Sequence first = 0;
  // When they were, or are, expected.
  TimePoint due_time;
  TimePoint request_time;
  uint32_t attempt_count = 0;
};

// The missing datagrams of a stream, as ranges. On the relay a frame can arrive thousands of
// datagrams early, and the cost of a scan must not depend on that number.
class SequenceGaps {
 public:
  // By the end of the range, so that an arrival in order changes no key.
  using GapMap = absl::btree_map<Sequence, Gap>;

  explicit SequenceGaps(Sequence start_sequence) : end_sequence_(start_sequence) {}

  // The datagrams from here on are missing too, and are not known to have been sent.
  Sequence GetEndSequence() const { return end_sequence_; }
  Sequence GetFirstMissing() const {
    return gaps_.empty() ? end_sequence_ : gaps_.begin()->second.first;
  }

  bool IsMissing(Sequence sequence) const {
    const auto entry = gaps_.upper_bound(sequence);
    return sequence >= end_sequence_ || (entry != gaps_.end() && entry->second.first <= sequence);
  }

  // Makes `sequence` a boundary of the ranges. If it is beyond the end, the datagrams up to it are
  // added with `due_time`.
  void AddBoundary(Sequence sequence, TimePoint due_time) {
    if (sequence > end_sequence_) {
      gaps_.emplace_hint(gaps_.end(), sequence,
                         Gap{std::exchange(end_sequence_, sequence), due_time});
    } else {
      SplitGap(sequence);
    }
  }

  // Splits the range that has `sequence` before it, if there is one.
  void SplitGap(Sequence sequence) {
    const auto entry = gaps_.upper_bound(sequence);
    if (entry == gaps_.end() || entry->second.first >= sequence) return;
    const Gap lower_part = entry->second;
    entry->second.first = sequence;
    gaps_.emplace_hint(entry, sequence, lower_part);
  }

  // Removes a missing `sequence` below the end, and returns the range that had it.
  Gap Remove(Sequence sequence) {
    const auto entry = gaps_.upper_bound(sequence);
    const Gap gap = entry->second;
    entry->second.first = sequence + 1;
    if (entry->first == sequence + 1) gaps_.erase(entry);
    if (gap.first < sequence) gaps_.emplace(sequence, gap);
    return gap;
  }

  // The caller may change every field but Gap::first.
  GapMap& GetGaps() { return gaps_; }

 private:
  GapMap gaps_;
  Sequence end_sequence_;
};

}  // namespace flockfork
