#pragma once

#include <cstdint>
#include <string>

#include "read_source.h"
#include "reference_index.h"

namespace flockfork::align {

// The reads with indices in [begin, end).
struct Slice {
  uint64_t begin = 0;
  uint64_t end = 0;

  // Returns the `part_index`-th of `part_count` consecutive parts of nearly equal size.
  Slice GetPart(uint64_t part_index, uint64_t part_count) const {
    return {begin + (end - begin) * part_index / part_count,
            begin + (end - begin) * (part_index + 1) / part_count};
  }
};

// Every field is a sum over reads, so the total does not depend on the slicing.
struct AlignmentTotals {
  uint64_t read_count = 0;
  uint64_t mapped_count = 0;
  uint64_t correct_count = 0;  // Simulated reads whose primary alignment is at their origin.
  uint64_t digest = 0;         // The sum of the hashes of the SAM records.

  AlignmentTotals& operator+=(const AlignmentTotals& other);
  bool operator==(const AlignmentTotals&) const = default;
};

struct Alignments {
  AlignmentTotals totals;
  std::string sam_records;

  Alignments& operator+=(const Alignments& later);
};

struct SliceAligner {
  const ReferenceIndex& reference;
  const ReadSource& reads;
  int thread_count = 1;
  bool keep_sam_records = false;

  // The records are in read order for any thread_count.
  Alignments AlignSlice(Slice slice) const;
};

}  // namespace flockfork::align
