// Inflates from the middle of a gzip member, without the 32 KiB of text that precede that point.
//
// Two passes with different windows show which byte of the unknown window each byte is a copy of.
// After a megabyte of reads, at most about 200 unknown bytes still have copies. Each of those then
// gets a *marker*, a byte value that is no literal of the block, and one pass suffices.
// journal/map-task-input.md has the measurements.
#pragma once

#include "genomics/compression/gzip_codec.h"

namespace flockfork {

// The window at one entry point, as a function of the window at an earlier one. It is a guess until
// a decoder that has read the whole member arrives at the same position.
struct TracedWindow {
  uint64_t start_bit_offset = 0;
  GzipPosition end;  // Without its window.
  // For each byte of that window its value, or 256 plus its index in the earlier window.
  std::u16string symbols;
};

// These trace up to the first entry point of `bytes` from `end_offset` on. One starts at the first
// entry point, and the other at the last member before `end_offset`.
std::optional<TracedWindow> TraceFromFirstEntryPoint(std::string_view bytes, uint64_t end_offset);
std::optional<TracedWindow> TraceFromLastMember(std::string_view bytes, uint64_t end_offset);

// Returns the end of `trace`, unless it depends on another window than that of `start`.
std::optional<GzipPosition> ResolveTrace(const TracedWindow& trace,
                                         const std::optional<GzipPosition>& start);

// Zeroes the bytes of position.window that no later text copies, so that it compresses better.
// Each result of `open_chunks` starts at `position`.
void ClearUnusedWindowBytes(GzipPosition& position,
                            const std::function<ChunkReader()>& open_chunks);

}  // namespace flockfork
