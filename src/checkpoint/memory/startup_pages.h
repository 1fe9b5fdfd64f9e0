#pragma once

#include <span>

#include "checkpoint/memory/mapping_capture.h"

namespace flockfork {

// Predicts the addresses that a clone touches until it reports from inside ff_fork. They travel
// with the descriptor, so that the commit and the release overlap the other startup pages.
RangeSet PredictResumeRanges(const proto::Descriptor& descriptor);

// Predicts the addresses that a clone touches until ff_fork has returned. A page that is missing
// from the prediction costs the clone a network round trip. See journal/startup-pages.md.
RangeSet PredictStartupRanges(std::span<const GuestMapping> mappings,
                              const proto::Descriptor& descriptor, ByteSource& memory);

// Returns the mappings whose contents probably differ between two runs of the program.
RangeSet FindVariableRanges(std::span<const GuestMapping> mappings);

}  // namespace flockfork
