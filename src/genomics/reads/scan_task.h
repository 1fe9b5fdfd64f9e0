#pragma once

#include "genomics/reads/range_scanner.h"
#include "genomics/reads/segment_reader.h"

namespace flockfork {

// Answers a request on a host of the pool. A trace leaves the bytes that it has read in a job file,
// which spares the storage the read of that range's scan.
absl::StatusOr<proto::ScanResult> RunScanTask(const proto::ScanRequest& request,
                                              const StorageAccess& access,
                                              const LaneOpener& open_lane);

}  // namespace flockfork
