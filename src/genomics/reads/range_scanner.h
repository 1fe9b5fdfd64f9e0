#pragma once

#include "genomics/reads/range_decoder.h"

namespace flockfork {

// Gets the bytes from `offset` of a lane if a trace has read its whole range.
using RangeKeeper = std::function<void(uint64_t offset, std::string_view bytes)>;

// Fails if a task would have more than the limit of a lane's bytes.
absl::Status CheckTaskBytes(uint64_t lane_bytes, bool is_gzip);

// Summarizes the records of a range. All faults of the lane, and all errors of `source`, are in the
// result. They are exact only if the request has a context. Ignores `traces_window`.
absl::StatusOr<proto::ScanResult> ScanRecords(const proto::ScanRequest& request,
                                              const ChunkSource& source);

// Answers any request for the lane that `read_range` reads, and fails if that does.
absl::StatusOr<proto::ScanResult> RunScanRequest(const proto::ScanRequest& request,
                                                 const RangeReader& read_range,
                                                 const RangeKeeper& keep_range = nullptr);

}  // namespace flockfork
