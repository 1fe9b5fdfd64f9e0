// Inflates from the middle of a gzip member, without the 32 KiB of text that precede that point.
//
// After a megabyte of reads, the window depends on at most about 200 of the unknown bytes. Each of
// those gets a *marker*: a byte value that is no literal of the stream. ISA-L then copies markers
// like any other byte, and one table lookup replaces them once the true window is known.
// journal/map-task-input.md has the measurements.
#pragma once

#include <span>

#include "genomics/compression/deflate_header.h"
#include "genomics/compression/shared_bytes.h"

namespace flockfork {

struct DeflateBoundary {
  uint64_t bit_offset = 0;
  size_t text_offset = 0;
};

struct MarkedText {
  // Starts of deflate blocks, at least one window apart. The text is between the first and the
  // last.
  std::vector<DeflateBoundary> boundaries;
  std::string window;  // At the first boundary, with markers.
  ByteSet markers;
};

// Searches `bytes` for a deflate block, and inflates into `text` as far as both last, the member
// continues and no literal is a marker. `literals` accumulates the literals of a file over calls.
// The result is a guess until an inflater that has read the whole member reaches its first
// boundary.
std::optional<MarkedText> InflateWithMarkers(std::string_view bytes, std::span<char> text,
                                             ByteSet& literals);

using TranslationTable = std::array<char, 256>;

// Returns the table that turns the marked window into `true_window`, if one exists.
std::optional<TranslationTable> ResolveMarkers(const MarkedText& marked_text,
                                               std::string_view true_window);

void TranslateText(const TranslationTable& table, std::span<char> text);

}  // namespace flockfork
