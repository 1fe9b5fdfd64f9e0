// Sorted runs of FASTQ records, keyed by a hash of the template name. See journal/collation.md.
#pragma once

#include <array>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "genomics/alignments/run_codec.h"

namespace flockfork {

// Writes the reads of `fastq`, which ConvertBamToFastq has produced, to the empty file `fd`.
absl::StatusOr<proto::RunSummary> WriteReadRuns(std::string_view fastq, int fd);

// The order of these depends only on the reads' content.
struct KeyedRead {
  SortKey key = 0;
  std::string_view name;  // Without /1 or /2.
  std::string_view read_group;
  int mate_number = 0;
  std::string_view text;

  auto operator<=>(const KeyedRead&) const = default;
};

// Brings the mates in one range of those runs together.
class RangeCollator {
 public:
  // Returns false if `frames` is corrupt.
  bool AddSlice(const RunSlice& slice, std::string_view frames);

  // The sums over all ranges and over all RunSummary::checksum are equal.
  uint64_t ComputeChecksum() const;

  // Returns the interleaved pairs and the other reads, or with `splits_mates` the first and the
  // second mates, with a placeholder for each missing one.
  absl::StatusOr<std::array<std::string, 2>> CollateReads(bool splits_mates);

 private:
  BlockDecoder decoder_;
  std::deque<std::string> texts_;
  std::vector<KeyedRead> reads_;  // They refer to texts_.
  size_t text_bytes_ = 0;
};

}  // namespace flockfork
