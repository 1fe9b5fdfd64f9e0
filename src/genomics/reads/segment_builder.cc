#include "genomics/reads/segment_builder.h"

#include <algorithm>

namespace flockfork {
namespace {

// A segment within this many blocks is compressed anew, because a checkpoint and the unused parts
// of its first and last block would multiply its size.
constexpr size_t kRetainedTextCount = 4;

// ISA-L decodes up to three symbols at once, so it can withhold the last two literals before the
// end of its input. The header line after a cut has always been read, and is at least this long.
constexpr uint64_t kLookaheadBytes = 2;

}  // namespace

void SegmentBuilder::AppendBlock(TextBlock block) {
  Entry entry{.start_offset = end_offset_, .stored_start_offset = stored_end_offset_};
  entry.end_offset = end_offset_ += block.text.bytes.size();
  stored_end_offset_ = block.stored_end_offset;
  entry.block = std::move(block);
  if (entries_.size() >= kRetainedTextCount) {
    entries_[entries_.size() - kRetainedTextCount].block.text = {};
  }
  entries_.push_back(std::move(entry));
}

PayloadSegment SegmentBuilder::CutSegment(uint64_t end_offset) {
  const bool has_text = !entries_.front().block.text.bytes.empty();
  PayloadSegment segment = has_text ? CompressText(end_offset) : CollectGzipParts(end_offset);
  cut_offset_ = end_offset;
  while (!entries_.empty() && entries_.front().end_offset <= cut_offset_) entries_.pop_front();
  stored_cut_offset_ = stored_end_offset_;
  if (!entries_.empty()) {
    const Entry& entry = entries_.front();
    const uint64_t stored_bytes = entry.block.stored_end_offset - entry.stored_start_offset;
    const uint64_t text_bytes = entry.end_offset - entry.start_offset;
    stored_cut_offset_ =
        entry.stored_start_offset + stored_bytes * (cut_offset_ - entry.start_offset) / text_bytes;
  }
  return segment;
}

PayloadSegment SegmentBuilder::CompressText(uint64_t end_offset) const {
  std::string text;
  text.reserve(end_offset - cut_offset_);
  for (const Entry& entry : entries_) {
    const uint64_t offset = cut_offset_ + text.size();
    if (offset == end_offset) break;
    text += entry.block.text.bytes.substr(offset - entry.start_offset, end_offset - offset);
  }
  return CompressSegment(text);
}

PayloadSegment SegmentBuilder::CollectGzipParts(uint64_t end_offset) const {
  PayloadSegment segment{.gzip_checkpoint = entries_.front().block.gzip_checkpoint,
                         .skipped_bytes = cut_offset_ - entries_.front().start_offset,
                         .text_bytes = end_offset - cut_offset_};
  for (const Entry& entry : entries_) {
    if (entry.start_offset >= end_offset + kLookaheadBytes) break;
    for (const SharedBytes& part : entry.block.gzip_parts) AppendPart(segment.gzip_parts, part);
  }
  return segment;
}

}  // namespace flockfork
