// Unaligned BAM as input. flockfork-encode converts it to FASTQ.
#pragma once

#include "genomics/lanes/lane_file.h"

namespace flockfork {

// Decides by the content of the regular file `path`.
bool IsBamFile(const std::string& path);

struct BamInputs {
  bool has_bam_lane = false;
  std::vector<std::string> read_group_lines;  // The distinct @RG lines of their headers.
};

// Replaces each BAM lane that can be reopened with a stream of its reads in FASTQ. A file that is
// the same lane of both inputs gives its first mates to one and its second mates to the other.
absl::StatusOr<BamInputs> ConvertBamLanes(std::vector<LaneFiles>& lanes_by_input,
                                          std::span<const std::string> input_values);

// Works as a LaneOpener.
std::unique_ptr<LaneFile> OpenSequentialLane(const proto::Location& location, uint32_t bam_mates,
                                             const StorageAccess& access);

}  // namespace flockfork
