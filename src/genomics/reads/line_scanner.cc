#include "genomics/reads/line_scanner.h"

#include <algorithm>
#include <utility>

namespace flockfork {

// Leaves unread_text_ empty only at the end of the text.
absl::Status LineScanner::FillText() {
  while (unread_text_.empty() && !has_source_ended_) {
    FF_ASSIGN_OR_RETURN(unread_text_, source_.ReadText());
    has_source_ended_ = unread_text_.empty();
    if (!has_source_ended_) is_piece_end_inside_line_ = unread_text_.back() != '\n';
    piece_end_offset_ += unread_text_.size();
  }
  return absl::OkStatus();
}

bool LineScanner::EndsAtFrameBoundary() const {
  constexpr uint64_t kBinaryUnitBytes = 128 << 10;  // Of pzstd, pigz and pixz.
  constexpr uint64_t kDecimalUnitBytes = 100'000;   // Of pbzip2.
  return is_piece_end_inside_line_ && source_.IsCompressed() &&
         (piece_end_offset_ % kBinaryUnitBytes == 0 || piece_end_offset_ % kDecimalUnitBytes == 0);
}

absl::Status LineScanner::ReadLine() {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  FF_RETURN_IF_ERROR(FillText());
  if (unread_text_.empty()) return absl::OkStatus();

  line_offset_ = GetUnreadOffset();
  joined_line_.clear();
  size_t line_end = unread_text_.find('\n');
  while (line_end == std::string_view::npos && !unread_text_.empty()) {
    if (joined_line_.size() > kMaxLineBytes) {
      return absl::OutOfRangeError(
          absl::StrFormat("a line is longer than the limit of %d bytes", kMaxLineBytes));
    }
    joined_line_ += std::exchange(unread_text_, {});
    FF_RETURN_IF_ERROR(FillText());
    line_end = unread_text_.find('\n');
  }
  std::string_view line = unread_text_.substr(0, line_end);
  unread_text_.remove_prefix(std::min(line.size() + 1, unread_text_.size()));
  if (!joined_line_.empty()) line = joined_line_ += line;
  if (line_offset_ == 0 && line.starts_with(kByteOrderMark)) {
    line.remove_prefix(kByteOrderMark.size());
  }
  line_ = StripCarriageReturns(line);
  return absl::OkStatus();
}

}  // namespace flockfork
