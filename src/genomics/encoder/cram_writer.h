#pragma once

#include "base/status.h"
#include "genomics/alignments/encoding_request.h"

namespace flockfork {

// Performs request.cram_step(), from standard input to standard output.
absl::StatusOr<proto::EncodingSummary> RunCramStep(const EncodingRequest& request);

}  // namespace flockfork
