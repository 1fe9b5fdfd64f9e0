#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/status.h"

namespace flockfork {

inline constexpr size_t kMaxBgzipBlockBytes = 65280;  // Of text.

class TextSource {
 public:
  virtual ~TextSource() = default;

  // Returns the next piece of text, which is valid until the next call, and empty at the end.
  virtual absl::StatusOr<std::string_view> ReadText() = 0;

  // Valid at the end. Returns the size of the last block of BGZF without an end marker, or else 0.
  virtual size_t GetLastBgzfMemberBytes() const { return 0; }
  // Whether the blocks so far have at most bgzip's size, and one starts inside a FASTQ record.
  virtual bool HasBlocksOfBgzip() const { return false; }
  virtual bool IsCompressed() const { return false; }
};

class StringSource : public TextSource {
 public:
  explicit StringSource(std::string_view text) : text_(text) {}

  absl::StatusOr<std::string_view> ReadText() override { return std::exchange(text_, {}); }

 private:
  std::string_view text_;
};

// Splits text into lines, with one line of lookahead. Not thread-safe.
class LineScanner {
 public:
  static constexpr size_t kMaxLineBytes = size_t{1} << 30;

  // `source` starts at `offset` of the file's text.
  LineScanner(TextSource& source, uint64_t offset) : source_(source), piece_end_offset_(offset) {}

  // Returns the current line without its line end, or std::nullopt at the end of the text and
  // after an error. The view is valid until the first PeekLine after ConsumeLine.
  std::optional<std::string_view> PeekLine() {
    if (!line_.has_value() && !ReadLineInsidePiece() && status_.ok()) status_ = ReadLine();
    return line_;
  }
  void ConsumeLine() { line_.reset(); }

  // Returns text from the start of the current line on, as far as it is buffered. Returns none
  // between PeekLine and ConsumeLine.
  std::string_view GetBufferedText() const { return line_.has_value() ? "" : unread_text_; }
  void ConsumeBufferedLines(size_t byte_count) { unread_text_.remove_prefix(byte_count); }

  // Returns the offset of the current line, or of the end of the text.
  uint64_t GetOffset() const { return line_.has_value() ? line_offset_ : GetUnreadOffset(); }
  const absl::Status& GetStatus() const { return status_; }
  size_t GetLastBgzfMemberBytes() const { return source_.GetLastBgzfMemberBytes(); }
  bool HasBlocksOfBgzip() const { return source_.HasBlocksOfBgzip(); }
  bool EndsInsideLine() const { return is_piece_end_inside_line_; }
  // Valid at the end. Returns whether compressed text ends inside a line, at a size at which a
  // parallel compressor ends a frame.
  bool EndsAtFrameBoundary() const;

 private:
  static std::string_view StripCarriageReturns(std::string_view line) {
    while (line.ends_with('\r')) line.remove_suffix(1);
    return line;
  }

  uint64_t GetUnreadOffset() const { return piece_end_offset_ - unread_text_.size(); }

  // The common case of ReadLine, inline. Returns false if it does not apply.
  bool ReadLineInsidePiece() {
    const size_t line_end = unread_text_.find('\n');
    if (line_end == std::string_view::npos) return false;
    line_offset_ = GetUnreadOffset();
    line_ = StripCarriageReturns({unread_text_.data(), line_end});
    unread_text_.remove_prefix(line_end + 1);
    return true;
  }

  absl::Status ReadLine();
  absl::Status FillText();

  TextSource& source_;
  std::string_view unread_text_;  // A suffix of the source's last piece.
  uint64_t piece_end_offset_;
  bool has_source_ended_ = false;
  bool is_piece_end_inside_line_ = false;
  std::string joined_line_;  // Holds a line that continues in another piece.
  std::optional<std::string_view> line_;
  uint64_t line_offset_ = 0;
  absl::Status status_;
};

}  // namespace flockfork
