#pragma once

#include <deque>

#include "genomics/reads/lane_decoder.h"
#include "genomics/reads/task_payload.h"

namespace flockfork {

// Keeps the blocks of one lane from the last cut on, and turns them into payload segments.
class SegmentBuilder {
 public:
  // The block's text stays valid until the next call, unless a segment takes all of it.
  void AppendBlock(TextBlock block);

  // Returns the text from the last cut up to `end_offset`, which must be later.
  PayloadSegment CutSegment(uint64_t end_offset);

  // Returns the approximate offset of the last cut in the stored file.
  uint64_t GetStoredOffset() const { return stored_cut_offset_; }

 private:
  struct Entry {
    TextBlock block;
    uint64_t start_offset = 0;
    uint64_t end_offset = 0;
    uint64_t stored_start_offset = 0;
  };

  PayloadSegment CompressText(uint64_t end_offset) const;
  PayloadSegment CollectGzipParts(uint64_t end_offset) const;

  std::deque<Entry> entries_;  // The first one contains cut_offset_.
  uint64_t cut_offset_ = 0;
  uint64_t end_offset_ = 0;
  uint64_t stored_cut_offset_ = 0;
  uint64_t stored_end_offset_ = 0;
};

}  // namespace flockfork
