// A part of a CRAM output starts as BAM records without compression, whose encoder lists the bases
// that they need. After those are loaded, a second run of flockfork-encode writes the containers.
// See journal/cram-output.md.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "genomics/reference/reference_cache.h"

namespace flockfork {

// The columns of one line of a .crai file.
using CramIndexEntry = std::array<int64_t, 6>;
inline constexpr size_t kContainerOffsetColumn = 3;

struct CramPart {
  std::string containers;
  std::string index_entries;  // Structures CramIndexEntry, with offsets within `containers`.
};

// `bam_records` is the output of an encoder with precedes_conversion.
absl::StatusOr<CramPart> ConvertToCram(UniqueFd bam_records, proto::CramInput input,
                                       ReferenceCache& reference, const StorageAccess& access);

// Returns the text of the header that `bam` starts with.
absl::StatusOr<std::string> PrintBamHeader(std::string_view bam);

struct CramHeader {
  std::string bytes;        // The start of the CRAM file.
  proto::CramInput fields;  // Has an empty span for each @SQ line.
};

// Converts the header `bam`, whose @SQ lines must match `layout`. They get their element of
// `md5_sums`, and `reference_path` unless that is empty.
absl::StatusOr<CramHeader> ConvertHeaderToCram(std::string_view bam, const ReferenceLayout& layout,
                                               std::span<const std::string> md5_sums,
                                               const std::string& reference_path);

// The index of a sorted CRAM file.
class CramIndex {
 public:
  explicit CramIndex(uint64_t header_bytes) : cram_bytes_(header_bytes) {}

  // Takes CramPart::index_entries for the next `range_bytes` of the CRAM file.
  void AddRange(std::string_view index_entries, uint64_t range_bytes);
  // Returns the content of the .crai file.
  std::string FinishIndex() const;

 private:
  uint64_t cram_bytes_;
  std::string text_;
};

}  // namespace flockfork
