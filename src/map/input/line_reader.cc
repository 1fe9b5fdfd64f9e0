#include "map/input/line_reader.h"

#include <algorithm>

namespace flockfork {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

}  // namespace

LineReader::LineReader(RawReader read_raw, const InputPosition& start)
    : decoder_(std::move(read_raw), start.checkpoint), start_offset_(start.decoded_offset) {}

InputPosition LineReader::GetPosition() const {
  InputPosition position{*line_block_.start, GetDecodedOffset()};
  // Plain text can be resumed at any byte, not only at a block's start.
  if (!position.checkpoint.is_gzip) {
    position.checkpoint.raw_offset = position.checkpoint.decoded_offset = position.decoded_offset;
  }
  return position;
}

uint64_t LineReader::GetRawEndOffset() const {
  return block_.raw_end_offset - (block_.start->is_gzip ? 0 : unread_text_.size());
}

uint64_t LineReader::EstimateRawOffset() const {
  const uint64_t raw_offset = line_block_.start->raw_offset;
  const uint64_t raw_bytes = line_block_.raw_end_offset - raw_offset;
  return raw_offset + raw_bytes * line_index_ / std::max<size_t>(line_block_.text.size(), 1);
}

// Leaves unread_text_ empty only at the end of the file.
absl::Status LineReader::ReadBlock() {
  do {
    FF_ASSIGN_OR_RETURN(block_, decoder_.ReadBlock());
    const uint64_t block_offset = block_.start->decoded_offset;
    if (block_offset == 0 && block_.text.starts_with(kByteOrderMark)) {
      start_offset_ = std::max<uint64_t>(start_offset_, kByteOrderMark.size());
    }
    const uint64_t skipped_bytes = start_offset_ - std::min(start_offset_, block_offset);
    unread_text_ = block_.text.substr(std::min<uint64_t>(skipped_bytes, block_.text.size()));
  } while (unread_text_.empty() && !block_.text.empty());
  return absl::OkStatus();
}

absl::Status LineReader::ReadLine() {
  if (unread_text_.empty()) FF_RETURN_IF_ERROR(ReadBlock());
  if (line_block_.start != block_.start) line_block_ = block_;
  line_index_ = block_.text.size() - unread_text_.size();
  if (unread_text_.empty()) return absl::OkStatus();

  joined_line_.clear();
  size_t line_end = unread_text_.find('\n');
  while (line_end == std::string_view::npos && !unread_text_.empty()) {
    if (joined_line_.size() > kMaxLineBytes) {
      return absl::OutOfRangeError(
          absl::StrFormat("a line is longer than the limit of %d bytes", kMaxLineBytes));
    }
    joined_line_ += unread_text_;
    FF_RETURN_IF_ERROR(ReadBlock());
    line_end = unread_text_.find('\n');
  }
  std::string_view line = unread_text_.substr(0, line_end);
  unread_text_.remove_prefix(std::min(line.size() + 1, unread_text_.size()));
  if (!joined_line_.empty()) line = joined_line_ += line;
  line_ = StripCarriageReturns(line);
  return absl::OkStatus();
}

}  // namespace flockfork
