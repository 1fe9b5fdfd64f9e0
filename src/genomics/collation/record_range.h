// Divides a BAM or CRAM file at its records, without an index.
#pragma once

#include "genomics/reads/range_decoder.h"
#include "proto/map_input.pb.h"

namespace flockfork {

// Writes the header and the records of the range to `output_fd`, as CRAM or as uncompressed BAM.
// Without `start_position` in the request it guesses one, and fails with NotFound if there is none.
// A corrupt file is a FailedPrecondition.
absl::StatusOr<proto::RecordBounds> ExtractRecordRange(const proto::DecodeRequest& request,
                                                       const RangeReader& read_range,
                                                       int output_fd);

}  // namespace flockfork
