#pragma once

#include <string>

#include "proto/map_output.pb.h"

namespace flockfork {

// The library of a record without one. Its index is 0.
inline constexpr char kUnknownLibraryName[] = "Unknown Library";

// DuplicateCounts::record_counts has one element for each of these, for each library in turn.
enum RecordCategory : uint8_t {
  kSingleReads,  // Primary and mapped, without a mapped mate.
  kPairedReads,
  kSecondaryRecords,  // Also supplementary ones.
  kUnmappedReads,
  kDuplicateSingleReads,
  kDuplicatePairedReads,
  kRecordCategoryCount
};

inline void CountRecord(uint32_t library_index, RecordCategory category,
                        proto::DuplicateCounts& counts) {
  const int offset = static_cast<int>(library_index) * kRecordCategoryCount;
  auto& record_counts = *counts.mutable_record_counts();
  if (offset >= record_counts.size()) record_counts.Resize(offset + kRecordCategoryCount, 0);
  ++record_counts[offset + category];
}

void AddDuplicateCounts(const proto::DuplicateCounts& counts, proto::DuplicateCounts& total);

// Returns the metrics file of Picard's MarkDuplicates. `output_name` is the marked file.
std::string FormatDuplicateMetrics(const proto::DuplicateCounts& counts,
                                   const std::string& output_name, uint32_t optical_distance);

}  // namespace flockfork
