#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "map/input/input_decoder.h"

namespace flockfork {

// The start of a line, in a form from which another host can continue.
struct InputPosition {
  DecoderCheckpoint checkpoint;
  uint64_t decoded_offset = 0;  // Not less than checkpoint.decoded_offset.
};

// Splits a file into lines, with one line of lookahead. Not thread-safe.
class LineReader {
 public:
  static constexpr size_t kMaxLineBytes = size_t{1} << 30;

  LineReader(RawReader read_raw, const InputPosition& start);

  // Returns the current line without its line end, or std::nullopt at the end of the file and
  // after an error. The view is valid until the first PeekLine after ConsumeLine.
  std::optional<std::string_view> PeekLine() {
    if (!line_.has_value() && !ReadLineInsideBlock() && status_.ok()) status_ = ReadLine();
    return line_;
  }
  void ConsumeLine() { line_.reset(); }
  const absl::Status& GetStatus() const { return status_; }

  // These describe the start of the line that PeekLine returned last, or the end of the file.
  InputPosition GetPosition() const;
  uint64_t GetDecodedOffset() const { return line_block_.start->decoded_offset + line_index_; }
  uint64_t EstimateRawOffset() const;

  // Returns the end of the stored bytes that were needed for the lines so far.
  uint64_t GetRawEndOffset() const;

  bool MayBeTruncated() const { return decoder_.MayBeTruncated(); }

 private:
  static std::string_view StripCarriageReturns(std::string_view line) {
    while (line.ends_with('\r')) line.remove_suffix(1);
    return line;
  }

  // The common case of ReadLine, inline. Returns false if it does not apply.
  bool ReadLineInsideBlock() {
    const size_t line_end = unread_text_.find('\n');
    if (line_end == std::string_view::npos || line_block_.start != block_.start) return false;
    line_index_ = block_.text.size() - unread_text_.size();
    line_ = StripCarriageReturns({unread_text_.data(), line_end});
    unread_text_.remove_prefix(line_end + 1);
    return true;
  }

  absl::Status ReadLine();
  absl::Status ReadBlock();

  InputDecoder decoder_;
  uint64_t start_offset_;
  InputDecoder::Block block_;
  std::string_view unread_text_;    // A suffix of block_.text.
  InputDecoder::Block line_block_;  // The block in which line_ starts. Its text may be overwritten.
  size_t line_index_ = 0;           // The start of line_ in line_block_.
  std::string joined_line_;         // Holds a line that crosses a block boundary.
  std::optional<std::string_view> line_;
  absl::Status status_;
};

}  // namespace flockfork
