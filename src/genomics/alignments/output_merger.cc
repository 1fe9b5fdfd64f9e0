#include "genomics/alignments/output_merger.h"

#include <algorithm>
#include <array>

#include "genomics/alignments/task_header.h"
#include "genomics/reads/sam_header_line.h"

namespace flockfork {
namespace {

constexpr std::array<std::string_view, 5> kBinaryMagics = {"\x1f\x8b", "BAM\1", "CRAM\2", "CRAM\3",
                                                           "SAI\1"};
// bzip2, xz, zstd and lz4, whose streams can be concatenated.
constexpr std::array<std::string_view, 4> kStreamMagics = {"BZh", "\xfd\x37zXZ", "\x28\xb5\x2f\xfd",
                                                           "\x04\x22\x4d\x18"};

template <size_t kSize>
bool StartsWithAny(std::string_view text, const std::array<std::string_view, kSize>& prefixes) {
  return std::ranges::any_of(prefixes, [text](auto prefix) { return text.starts_with(prefix); });
}

// Without a SAM `header`, a line with @ can start a FASTQ record, whose name is never a tag.
bool StartsWithMalformedHeaderLine(std::string_view body, std::string_view header) {
  if (StartsWithSamHeaderLine(header)) return body.starts_with('@');
  return (body.size() > 3 && body[3] == ' ' && IsSamHeaderTag(body.substr(0, 3))) ||
         !FindLateHeaderStart(body).empty();
}

}  // namespace

std::string_view FindLateHeaderStart(std::string_view body) {
  body = body.substr(0, kMaxHeaderStartBytes);
  for (std::string_view rest = body; rest.starts_with('@');) {
    const size_t line_end = rest.find('\n');
    if (line_end == std::string_view::npos) break;
    rest.remove_prefix(line_end + 1);
    if (StartsWithSamHeaderLine(rest)) {
      return body.substr(0, body.size() - rest.size() + kLineStartBytes);
    }
  }
  return {};
}

absl::Status OutputMerger::AppendParentOutput(std::string_view text) {
  FF_RETURN_IF_ERROR(CheckFormat(text));
  // Binary output has no lines, so every task continues all of it.
  if (StartsWithAny(text, kBinaryMagics) || StartsWithAny(text, kStreamMagics)) {
    binary_prefix_ = text;
    return absl::OkStatus();
  }
  if (header_line_count_.has_value()) {
    *header_line_count_ -= std::min<uint64_t>(*header_line_count_, std::ranges::count(text, '\n'));
  }
  parent_partial_line_ = text.substr(text.rfind('\n') + 1);
  return write_(text);
}

absl::Status OutputMerger::AppendTaskOutput(std::string_view text) {
  std::string joined_text;
  if (!binary_prefix_.empty()) text = joined_text.append(binary_prefix_).append(text);
  if (text.empty()) return absl::OkStatus();
  std::string header = parent_partial_line_ + std::string(FindTaskHeader(text));
  const std::string_view body = text.substr(header.size() - parent_partial_line_.size());
  FF_RETURN_IF_ERROR(CheckFormat(body));
  if (!output_header_.has_value()) {
    output_header_ = std::move(header);
    return write_(text);
  }
  if (!header_line_count_.has_value() && StartsWithMalformedHeaderLine(body, header)) {
    return absl::FailedPreconditionError(
        "the program's SAM header has a line that does not start with @HD, @SQ, @RG, @PG or @CO "
        "and a tab, so its end is unknown; correct that line, or pass --header-lines");
  }
  FF_RETURN_IF_ERROR(CheckTaskHeader(*output_header_, header));
  return write_(body);
}

absl::Status OutputMerger::CheckFormat(std::string_view output_start) const {
  if (header_line_count_.has_value() || !StartsWithAny(output_start, kBinaryMagics)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      "the program writes BAM, CRAM, SAI or gzip, whose headers cannot be merged; make it write "
      "SAM and use --output NAME.bam, or pass --header-lines 0 to concatenate gzip streams");
}

std::string_view OutputMerger::FindTaskHeader(std::string_view text) const {
  return flockfork::FindTaskHeader(text, parent_partial_line_, header_line_count_);
}

proto::AlignRequest OutputMerger::DescribeTaskHeader() const {
  proto::AlignRequest request;
  request.set_line_start(parent_partial_line_.substr(0, kLineStartBytes));
  if (header_line_count_.has_value()) request.set_header_line_count(*header_line_count_);
  if (!binary_prefix_.empty()) request.set_header_line_count(0);
  return request;
}

}  // namespace flockfork
