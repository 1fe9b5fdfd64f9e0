// Reads the records that a task names, on any host. These functions are thread-safe.
#pragma once

#include "genomics/lanes/lane_file.h"
#include "proto/map_input.pb.h"

namespace flockfork {

// Opens a lane that is decoded in order. The second parameter is ReadSegment.bam_mates.
using LaneOpener = std::function<std::unique_ptr<LaneFile>(const proto::Location&, uint32_t,
                                                           const StorageAccess&)>;

// Returns the normalized text. If the spool of a lane with a location is lost, it decodes that lane
// again with `open_lane`. The errors are those of storage_access.h.
absl::StatusOr<std::string> ReadTaskText(const proto::TaskReads& reads, const StorageAccess& access,
                                         const LaneOpener& open_lane);

absl::StatusOr<std::string> ReadFirstTemplateName(const proto::ReadSegment& segment,
                                                  const StorageAccess& access,
                                                  const LaneOpener& open_lane);

}  // namespace flockfork
