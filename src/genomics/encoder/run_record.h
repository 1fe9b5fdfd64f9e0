#pragma once

#include <htslib/sam.h>

#include <array>

#include "genomics/alignments/sort_format.h"

namespace flockfork {

// In a block of a run, each record is this header and then bam1_t::data, padded for alignment.
struct RecordHeader {
  bam1_core_t core{};
  uint32_t data_bytes = 0;
  uint32_t marks_duplicates = 0;  // If this is 0, so are the next two.
  uint32_t template_ordinal = 0;
  uint32_t library_index = 0;

  uint64_t GetPaddedBytes() const { return (uint64_t{data_bytes} + 3) / 4 * 4; }
};

// The reference ID -1 becomes the largest one.
inline SortKey ComputeSortKey(const bam1_core_t& core) {
  constexpr int kReferenceShift = 33;
  return static_cast<uint64_t>(core.tid) << kReferenceShift |
         static_cast<uint64_t>(core.pos + 1) << 1 | ((core.flag & BAM_FREVERSE) != 0 ? 1 : 0);
}

inline bool HasMappedMate(const bam1_core_t& core) {
  return (core.flag & (BAM_FPAIRED | BAM_FMUNMAP)) == BAM_FPAIRED;
}

// The term of one record in RunSummary::checksum. Marking it as a duplicate changes nothing.
inline uint64_t ComputeRecordChecksum(const bam1_t& record) {
  const std::hash<std::string_view> hash;
  const std::array<uint64_t, 3> identity{hash(bam_get_qname(&record)), ComputeSortKey(record.core),
                                         record.core.flag & ~uint64_t{BAM_FDUP}};
  return hash(ViewBytes(identity));
}

}  // namespace flockfork
