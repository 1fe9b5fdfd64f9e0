#include "map/output/output_merger.h"

#include <algorithm>
#include <array>

namespace flockfork {
namespace {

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
  // Binary output has no lines, so every task continues all of it.
  const size_t complete_bytes = StartsWithAny(text, kBinaryMagics) ? 0 : text.rfind('\n') + 1;
  parent_line_count_ = std::ranges::count(text.substr(0, complete_bytes), '\n');
  parent_partial_line_ = text.substr(complete_bytes);
  return write_(text.substr(0, complete_bytes));
}

absl::Status OutputMerger::AppendTaskOutput(std::string_view text) {
  std::string joined_text;
  if (!parent_partial_line_.empty()) text = joined_text.append(parent_partial_line_).append(text);
  std::string_view body = text;
  for (uint64_t line_index = parent_line_count_; !body.empty() && IsHeaderLine(body, line_index);
       ++line_index) {
    body.remove_prefix(std::min(body.find('\n'), body.size() - 1) + 1);
  }
  FF_RETURN_IF_ERROR(CheckFormat(body));
  return write_(std::exchange(is_first_task_, false) ? text : body);
}

absl::Status OutputMerger::CheckFormat(std::string_view output_start) const {
  if (header_line_count_.has_value() || !StartsWithAny(output_start, kBinaryMagics)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      "the program writes BAM, CRAM, SAI or gzip, whose headers cannot be merged; make it write "
      "SAM and use --output NAME.bam, or pass --header-lines 0 to concatenate gzip streams");
}

bool OutputMerger::IsHeaderLine(std::string_view line_start, uint64_t line_index) const {
  return header_line_count_.has_value() ? line_index < *header_line_count_
                                        : StartsWithAny(line_start, kSamHeaderTags);
}

}  // namespace flockfork
