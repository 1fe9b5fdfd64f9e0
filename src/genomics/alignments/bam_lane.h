// BAM and CRAM as input. flockfork-encode converts them to FASTQ.
#pragma once

#include <map>

#include "genomics/lanes/lane_file.h"

namespace flockfork {

// Decides by the content of the regular file `path`.
bool IsBamFile(const std::string& path);

struct BamInputs {
  bool has_bam_lane = false;
  std::vector<std::string> read_group_lines;  // The distinct @RG lines of their headers.
  std::string reference_path;
  // By lane index, the files whose mates the pool must bring together.
  std::map<size_t, std::unique_ptr<LaneFile>> collated_lanes;
};

// Replaces each BAM or CRAM lane that can be reopened with a stream of its reads in FASTQ, or with
// an empty one if it must be collated. A file that is the same lane of the first two inputs gives
// its first mates to one and its second mates to the other. A lane to collate that the hosts cannot
// read in ranges is first copied to a job file of `storage`.
absl::StatusOr<BamInputs> ConvertBamLanes(std::vector<LaneFiles>& lanes_by_input,
                                          JobStorage& storage, const std::string& reference_path);

// Works as a LaneOpener.
std::unique_ptr<LaneFile> OpenSequentialLane(const proto::Location& location, uint32_t bam_mates,
                                             const StorageAccess& access);

}  // namespace flockfork
