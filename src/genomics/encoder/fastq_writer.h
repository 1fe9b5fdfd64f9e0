#pragma once

#include "base/status.h"
#include "genomics/alignments/encoding_request.h"

namespace flockfork {

// Converts BAM or CRAM on standard input to FASTQ on standard output, as `samtools fastq` does.
absl::Status ConvertBamToFastq(const EncodingRequest& request);

// Prints the @RG lines of that input, and the lines of encoding_request.h that describe its order.
absl::Status DescribeLane(const EncodingRequest& request);

}  // namespace flockfork
