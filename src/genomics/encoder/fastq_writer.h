#pragma once

#include "base/status.h"
#include "genomics/alignments/encoding_request.h"

namespace flockfork {

// Converts the BAM file on standard input to FASTQ on standard output, as `samtools fastq` does.
absl::Status ConvertBamToFastq(MateSelection selection);

// Prints the @RG lines of the BAM file on standard input.
absl::Status PrintReadGroups();

}  // namespace flockfork
