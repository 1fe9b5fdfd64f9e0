#pragma once

#include <htslib/sam.h>

#include <array>

#include "genomics/alignments/sort_format.h"

namespace flockfork {

// In a block of a run, each record is this header and then bam1_t::data, padded for alignment.
struct RecordHeader {
  bam1_core_t core{};
  uint64_t data_bytes = 0;

  uint64_t GetPaddedBytes() const { return (data_bytes + 3) / 4 * 4; }
};

// The reference ID -1 becomes the largest one.
inline SortKey ComputeSortKey(const bam1_core_t& core) {
  constexpr int kReferenceShift = 33;
  return static_cast<uint64_t>(core.tid) << kReferenceShift |
         static_cast<uint64_t>(core.pos + 1) << 1 | ((core.flag & BAM_FREVERSE) != 0 ? 1 : 0);
}

// The term of one record in RunSummary::checksum.
inline uint64_t ComputeRecordChecksum(const bam1_t& record) {
  const std::hash<std::string_view> hash;
  const std::array<uint64_t, 3> identity{hash(bam_get_qname(&record)), ComputeSortKey(record.core),
                                         record.core.flag};
  return hash(ViewBytes(identity));
}

}  // namespace flockfork
