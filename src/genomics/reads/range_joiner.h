#pragma once

#include "genomics/reads/range_decoder.h"

namespace flockfork {

// `result` is from a scan without a context, which has started where `context` applies. If that
// proves the scan's guesses, turns `result` into that of a scan with the context and returns true.
bool AdoptScanResult(const proto::ScanContext& context, bool is_gzip, proto::ScanResult& result);

// Returns the position at the end of `trace`, unless it depends on another window than `start`'s.
std::optional<GzipPosition> ApplyWindowTrace(const proto::WindowTrace& trace,
                                             const std::optional<GzipPosition>& start);

}  // namespace flockfork
