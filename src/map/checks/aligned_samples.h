#pragma once

#include "map/checks/split_check.h"

namespace flockfork {

using SampleRunner = decltype(CheckedProgram::run_samples);

// Returns the run_samples that checks an output filter by itself. `run_filter` gets the merged
// output of `program` as its one text. The program runs once on each part of a sample, and its
// output for a concatenation of parts is put together from theirs.
SampleRunner RunOnAlignedSamples(CheckedProgram program, SampleRunner run_filter);

}  // namespace flockfork
