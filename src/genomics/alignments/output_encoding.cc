#include "genomics/alignments/output_encoding.h"

#include <algorithm>

#include "genomics/alignments/encoder_process.h"
#include "genomics/alignments/sort_format.h"
#include "genomics/alignments/task_header.h"

namespace flockfork {

OutputEncoding::OutputEncoding(OutputFormat format, std::vector<ReadGroup> read_groups,
                               std::optional<uint64_t> header_line_count)
    : read_groups_(std::move(read_groups)) {
  request_.set_format(format);
  if (header_line_count.has_value()) request_.set_header_line_count(*header_line_count);
  const auto& lines = request_.read_group_lines();
  for (const ReadGroup& group : read_groups_) {
    if (std::ranges::count(lines, group.line) == 0) request_.add_read_group_lines(group.line);
  }
}

absl::Status OutputEncoding::SetParentOutput(std::string text) {
  parent_output_ = std::move(text);
  if (!IsEnabled()) {
    FF_RETURN_IF_ERROR(StartMerger());
    align_request_ = merger_->DescribeTaskHeader();
    return absl::OkStatus();
  }
  const size_t line_offset = parent_output_.rfind('\n') + 1;
  parent_partial_line_ = parent_output_.substr(line_offset);
  parent_header_ = FindHeader(std::string_view(parent_output_).substr(0, line_offset));
  return absl::OkStatus();
}

absl::Status OutputEncoding::StartMerger() {
  merged_text_.clear();
  const auto append_text = [this](std::string_view text) {
    merged_text_ += text;
    return absl::OkStatus();
  };
  return merger_.emplace(append_text, GetHeaderLineCount(request_))
      .AppendParentOutput(parent_output_);
}

void OutputEncoding::AddRequest(InputTask& task) const {
  proto::TaskInput part;
  *part.mutable_align() = align_request_;
  if (IsEnabled()) {
    EncodingRequest& request = *part.mutable_encoding() = request_;
    request.set_is_first_task(task.first_record_index == 0);
    size_t group_index = 0;
    if (HasSeveralReadGroups() && !task.lane_ranges.empty()) {
      FF_CHECK(task.lane_ranges.size() == 1);
      group_index = task.lane_ranges[0].lane_index;
    }
    if (!read_groups_.empty()) request.set_read_group_id(read_groups_.at(group_index).id);
  }
  task.payload.PrependPart(ShareString(part.SerializeAsString()));
}

absl::StatusOr<std::string> OutputEncoding::AddTaskHeader(size_t task_index,
                                                          const std::string& header,
                                                          const proto::TaskSummary& summary) {
  if (!IsEnabled()) {
    if (task_index == 0) FF_RETURN_IF_ERROR(StartMerger());
    FF_RETURN_IF_ERROR(merger_->AppendTaskOutput(header + summary.output_start()));
    merged_text_.resize(merged_text_.size() -
                        std::min(merged_text_.size(), summary.output_start().size()));
    return std::exchange(merged_text_, {});
  }
  if (task_index == 0) output_header_.reset();
  if (output_header_.has_value()) {
    FF_RETURN_IF_ERROR(CheckTaskHeader(*output_header_, parent_partial_line_ + header,
                                       request_.format() == EncodingRequest::BAM,
                                       request_.marks_duplicates() || (IsCram() && !IsSorted())));
    return "";
  }
  if (!summary.has_text()) return "";
  output_header_ = parent_partial_line_ + header;
  if (task_index == 0) return ConvertHeader();  // That task has encoded any other header.
  return EncodeHeader(header);
}

void OutputEncoding::AddFlagCounts(size_t output_index, const proto::TaskSummary& summary) {
  if (output_index == 0) flag_counts_ = {};
  flag_counts_.AddCounts(summary.flag_counts());
}

absl::StatusOr<std::string> OutputEncoding::FinishHeader() {
  if (output_header_.has_value()) return "";
  output_header_ = parent_partial_line_;
  return EncodeHeader("");
}

absl::StatusOr<std::string> OutputEncoding::EncodeHeader(std::string_view task_header) {
  EncodingRequest request = request_;
  request.set_is_first_task(true);
  request.set_parent_output(parent_output_);
  if (!read_groups_.empty()) request.set_read_group_id(read_groups_.front().id);
  FF_ASSIGN_OR_RETURN(const std::string converted_header, ConvertHeader());
  FF_ASSIGN_OR_RETURN(const std::string bytes, EncodeText(std::move(request), task_header));
  return converted_header + bytes;
}

absl::StatusOr<std::string> OutputEncoding::ConvertHeader() const {
  if (converter_ == nullptr) return "";
  EncodingRequest request = request_;
  request.clear_precedes_conversion();
  request.clear_read_extraction();
  request.set_is_first_task(true);
  request.set_parent_output(GetSamHeader());
  FF_ASSIGN_OR_RETURN(const std::string bam, RunEncoder(request, ""));
  return converter_->ConvertHeader(bam);
}

std::string OutputEncoding::GetSamHeader() const {
  return parent_header_ + std::string(FindHeader(output_header_.value_or("")));
}

absl::Status OutputEncoding::WriteTrailer(const Writer& write, std::string_view text) {
  if (!IsEnabled()) return write(text);
  FF_ASSIGN_OR_RETURN(const std::string header, FinishHeader());
  FF_RETURN_IF_ERROR(write(header));
  if (!text.empty()) {
    if (IsSorted()) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "--sort cannot include the %d bytes that the wrapper script wrote after the program",
          text.size()));
    }
    const absl::StatusOr<std::string> blocks = EncodeWrapperOutput(text);
    FF_RETURN_IF_ERROR(AddContext(blocks.status(), "the output of the wrapper script"));
    FF_RETURN_IF_ERROR(write(*blocks));
  }
  return write(GetEndMarker());
}

std::string_view OutputEncoding::GetEndMarker() const {
  if (converter_ != nullptr) return IsCram() ? kCramEndMarker : "";
  return IsCompressed() ? kBgzfEndMarker : "";
}

absl::StatusOr<std::string> OutputEncoding::EncodeWrapperOutput(std::string_view text) {
  std::string header;
  if (IsSamRequest(request_)) {
    // The records belong under the output's header, also if they have one of their own.
    header = GetSamHeader();
    const std::string wrapper_header(TakePrefix(text, FindHeader(text).size()));
    FF_RETURN_IF_ERROR(CheckTaskHeader(header, wrapper_header));
  }
  EncodingRequest request = request_;
  request.set_header_line_count(0);
  request.set_parent_output(header);
  if (!read_groups_.empty()) request.set_read_group_id(read_groups_.back().id);
  return EncodeText(std::move(request), text);
}

absl::StatusOr<std::string> OutputEncoding::EncodeText(EncodingRequest request,
                                                       std::string_view text) {
  request.clear_read_extraction();
  proto::EncodingSummary summary;
  FF_ASSIGN_OR_RETURN(std::string bytes, RunEncoder(request, text, &summary));
  flag_counts_.AddCounts(summary.flag_counts());
  if (converter_ == nullptr || bytes.empty()) return bytes;
  return converter_->ConvertRecords(bytes, summary.cram_input());
}

}  // namespace flockfork
