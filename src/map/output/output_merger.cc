#include "map/output/output_merger.h"

#include <algorithm>
#include <array>

namespace flockfork {
namespace {

constexpr size_t kSamTagBytes = 4;
constexpr std::array<std::string_view, 5> kSamHeaderTags = {"@HD\t", "@SQ\t", "@RG\t", "@PG\t",
                                                            "@CO\t"};
constexpr std::array<std::string_view, 5> kBinaryMagics = {"\x1f\x8b", "BAM\1", "CRAM\2", "CRAM\3",
                                                           "SAI\1"};

template <size_t kSize>
bool StartsWithAny(std::string_view text, const std::array<std::string_view, kSize>& prefixes) {
  return std::ranges::any_of(prefixes, [text](auto prefix) { return text.starts_with(prefix); });
}

}  // namespace

absl::Status OutputMerger::AppendParentOutput(std::string_view text) {
  FF_RETURN_IF_ERROR(CheckFormat(text));
  // Binary output has no lines, so every slice continues all of it.
  const size_t complete_bytes = StartsWithAny(text, kBinaryMagics) ? 0 : text.rfind('\n') + 1;
  parent_line_count_ = std::ranges::count(text.substr(0, complete_bytes), '\n');
  parent_partial_line_ = text.substr(complete_bytes);
  return write_(text.substr(0, complete_bytes));
}

void OutputMerger::BeginSlice() {
  ++slice_count_;
  is_in_header_ = true;
  line_index_ = parent_line_count_;
  pending_text_ = parent_partial_line_;
}

absl::Status OutputMerger::AppendSliceOutput(std::string_view text) {
  if (!is_in_header_) return write_(text);
  pending_text_ += text;
  const std::string_view pending_text = pending_text_;
  size_t header_bytes = 0;
  while (IsHeaderLine(pending_text.substr(header_bytes))) {
    const size_t line_end = pending_text.find('\n', header_bytes);
    if (line_end == std::string_view::npos) break;
    header_bytes = line_end + 1;
    ++line_index_;
  }
  if (slice_count_ == 1) FF_RETURN_IF_ERROR(write_(pending_text.substr(0, header_bytes)));
  pending_text_.erase(0, header_bytes);
  if (pending_text_.size() <= kSamTagBytes || IsHeaderLine(pending_text_)) return absl::OkStatus();
  return EndSlice();
}

absl::Status OutputMerger::EndSlice() {
  if (!std::exchange(is_in_header_, false)) return absl::OkStatus();
  FF_RETURN_IF_ERROR(CheckFormat(pending_text_));
  if (slice_count_ > 1 && IsHeaderLine(pending_text_)) return absl::OkStatus();
  return write_(pending_text_);
}

absl::Status OutputMerger::CheckFormat(std::string_view output_start) const {
  if (header_line_count_.has_value() || !StartsWithAny(output_start, kBinaryMagics)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      "the program writes BAM, CRAM, SAI or gzip, whose headers cannot be merged; make it write "
      "SAM and pipe --output - into samtools, or pass --header-lines 0 to concatenate gzip "
      "streams");
}

bool OutputMerger::IsHeaderLine(std::string_view line_start) const {
  return header_line_count_.has_value() ? line_index_ < *header_line_count_
                                        : StartsWithAny(line_start, kSamHeaderTags);
}

}  // namespace flockfork
