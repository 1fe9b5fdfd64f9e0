#pragma once

#include "base/status.h"

namespace flockfork {

// The smallest bin of both index formats has 2^14 positions.
inline constexpr int kIndexWindowShift = 14;

// Writes the index of a BAM file to standard output: BAI, or CSI if a reference is too long for it.
// Standard input has the size of the header's BGZF blocks as uint64_t, these blocks, and then each
// IndexEntry of the file.
absl::Status BuildIndex();

}  // namespace flockfork
