#include "worker/summary_builder.h"

#include "genomics/alignments/encoding_request.h"
#include "genomics/alignments/output_merger.h"
#include "genomics/alignments/task_header.h"

namespace flockfork {
namespace {

// Enough to tell a header line and each binary format from a record.
constexpr size_t kOutputStartBytes = 8;

}  // namespace

SummaryBuilder::SummaryBuilder(const proto::TaskInput& input)
    : input_(input),
      output_(/*should_compress=*/input.encoding().format() == EncodingRequest::TEXT),
      is_in_header_(!input.has_encoding()) {}

void SummaryBuilder::AppendBytes(std::string_view bytes) {
  if (!is_in_header_) return output_.AppendBytes(bytes);
  prefix_ += bytes;
  if (prefix_.size() >= 2 * checked_prefix_bytes_) SeparateHeader(/*is_complete=*/false);
}

void SummaryBuilder::SeparateHeader(bool is_complete) {
  const proto::AlignRequest& request = input_.align();
  std::optional<uint64_t> line_count;
  if (request.has_header_line_count()) line_count = request.header_line_count();
  const std::string_view header = FindTaskHeader(prefix_, request.line_start(), line_count);
  const std::string_view body = std::string_view(prefix_).substr(header.size());
  checked_prefix_bytes_ = prefix_.size();
  const size_t min_body_bytes = body.starts_with('@') ? kMaxHeaderStartBytes : kOutputStartBytes;
  if (!is_complete && body.size() < min_body_bytes) return;
  *summary_.mutable_header() = EncodeBytes(header, /*should_compress=*/true);
  const size_t start_bytes = std::max(kOutputStartBytes, FindLateHeaderStart(body).size());
  summary_.set_output_start(std::string(body.substr(0, start_bytes)));
  summary_.set_has_text(!prefix_.empty());
  output_.AppendBytes(body);
  is_in_header_ = false;
  prefix_.clear();
}

proto::TaskSummary SummaryBuilder::FinishSummary(const proto::EncodingSummary& encoding) {
  if (is_in_header_) SeparateHeader(/*is_complete=*/true);
  proto::StoredBytes& output = *summary_.mutable_output() = output_.FinishBytes();
  if (!input_.has_encoding()) return std::move(summary_);
  *summary_.mutable_header() = EncodeBytes(encoding.header(), /*should_compress=*/true);
  summary_.set_has_text(encoding.has_output());
  *summary_.mutable_runs() = encoding.runs();
  if (encoding.has_signatures()) {
    *summary_.mutable_signatures() = encoding.signatures();
    *summary_.mutable_duplicate_counts() = encoding.duplicate_counts();
  }
  if (encoding.has_output()) *summary_.mutable_flag_counts() = encoding.flag_counts();
  if (!encoding.has_output()) {
    output.Clear();  // A later task can still complete the header.
  } else if (input_.encoding().format() != EncodingRequest::TEXT) {
    output = SliceBytes(output, 0, output.size_bytes() - kBgzfEndMarker.size());
  }
  return std::move(summary_);
}

}  // namespace flockfork
