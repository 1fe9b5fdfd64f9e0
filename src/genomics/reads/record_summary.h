// What the selection of cuts needs to know about a record. Equal records have equal encodings, so
// the summaries of reads of one length compress to almost nothing.
#pragma once

#include "genomics/reads/record_parser.h"

namespace flockfork {

// Bits of RecordSummary::glob_matches. Further name globs share bits with the first ones.
inline constexpr uint64_t kHeaderGlobBit = 1;
inline constexpr int kMaxNameGlobCount = 63;
inline uint64_t GetNameGlobBit(int index) { return uint64_t{2} << index % kMaxNameGlobCount; }

struct RecordSummary {
  RecordSize size;            // header_bytes decodes as 0 if it is from 2 to base_count.
  bool repeats_name = false;  // It has the template name of the previous record.
  uint64_t glob_matches = 0;

  bool HasEmptyHeader() const { return size.header_bytes == 1; }
};

inline void AppendVarint(std::string& bytes, uint64_t value) {
  for (; value >= 0x80; value >>= 7) bytes += static_cast<char>(value | 0x80);
  bytes += static_cast<char>(value);
}

inline uint64_t TakeVarint(std::string_view& bytes) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64 && !bytes.empty(); shift += 7) {
    const uint64_t byte = static_cast<uint8_t>(bytes.front());
    bytes.remove_prefix(1);
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) break;
  }
  return value;
}

inline constexpr uint64_t kRepeatsNameFlag = 1;
inline constexpr uint64_t kHasDetailsFlag = 2;
inline constexpr int kSummaryFlagCount = 2;

inline void AppendRecordSummary(std::string& bytes, const RecordSummary& record) {
  const bool has_details = record.size.header_bytes > record.size.base_count ||
                           record.HasEmptyHeader() || record.glob_matches != 0;
  AppendVarint(bytes, record.size.base_count << kSummaryFlagCount |
                          (has_details ? kHasDetailsFlag : 0) |
                          (record.repeats_name ? kRepeatsNameFlag : 0));
  if (!has_details) return;
  AppendVarint(bytes, record.size.header_bytes);
  AppendVarint(bytes, record.glob_matches);
}

inline RecordSummary TakeRecordSummary(std::string_view& bytes) {
  const uint64_t value = TakeVarint(bytes);
  RecordSummary record{{.base_count = value >> kSummaryFlagCount}, (value & kRepeatsNameFlag) != 0};
  if ((value & kHasDetailsFlag) == 0) return record;
  record.size.header_bytes = TakeVarint(bytes);
  record.glob_matches = TakeVarint(bytes);
  return record;
}

}  // namespace flockfork
