// Unaligned BAM as input. flockfork-encode converts it to FASTQ.
#pragma once

#include "genomics/lanes/lane_file.h"

namespace flockfork {

// Decides by the content of the regular file `path`.
bool IsBamFile(const std::string& path);

// Replaces each lane that is a regular BAM file with a stream of its reads in FASTQ. A file that is
// the same lane of both inputs gives its first mates to one and its second mates to the other.
absl::Status ConvertBamLanes(std::vector<LaneFiles>& lanes_by_input);

}  // namespace flockfork
