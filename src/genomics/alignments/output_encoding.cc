#include "genomics/alignments/output_encoding.h"

#include <absl/strings/ascii.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/file_io.h"
#include "base/text_file.h"
#include "genomics/alignments/encoder_process.h"
#include "genomics/alignments/sort_format.h"
#include "genomics/alignments/task_header.h"
#include "protocol/map/message_trailer.h"
#include "protocol/map/task_output.h"

namespace flockfork {
namespace {

// The empty block that ends a BGZF file.
constexpr std::string_view kEndMarker(
    "\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0\x1b\0\x03\0\0\0\0\0\0\0\0\0", 28);

std::string CompressParentOutput(std::string_view text) {
  TaskOutputEncoder encoder;
  encoder.AppendText(text);
  return std::string(encoder.FinishOutput({}));
}

}  // namespace

OutputFormat SelectOutputFormat(const std::filesystem::path& path) {
  const std::string extension = absl::AsciiStrToLower(path.extension().native());
  if (extension == ".bam") return EncodingRequest::BAM;
  for (const char* bgzf_extension : {".gz", ".gzip", ".bgz", ".bgzf"}) {
    if (extension == bgzf_extension) return EncodingRequest::BGZF;
  }
  return EncodingRequest::TEXT;
}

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

EncodingRequest OutputEncoding::MakeSortRequest(SortStep step) const {
  EncodingRequest request;
  request.set_sort_step(step);
  *request.mutable_excluded_file_ids() = request_.excluded_file_ids();
  return request;
}

void OutputEncoding::SetParentOutput(std::string_view text) {
  if (!IsEnabled()) return;
  parent_output_ = CompressParentOutput(text);
  proto::TaskInput part;
  part.mutable_encoding()->set_parent_output(parent_output_);
  parent_output_part_ = ShareString(part.SerializeAsString());
  parent_partial_line_ = text.substr(text.rfind('\n') + 1);
  parent_header_ = FindHeader(text.substr(0, text.size() - parent_partial_line_.size()));
}

void OutputEncoding::AddRequest(InputTask& task) const {
  if (!IsEnabled()) return;
  proto::TaskInput part;
  EncodingRequest& request = *part.mutable_encoding();
  request = request_;
  request.set_is_first_task(task.first_record_index == 0);
  size_t group_index = 0;
  if (HasSeveralReadGroups() && !task.lane_ranges.empty()) {
    FF_CHECK(task.lane_ranges.size() == 1);
    group_index = task.lane_ranges[0].lane_index;
  }
  if (!read_groups_.empty()) request.set_read_group_id(read_groups_.at(group_index).id);
  task.payload.PrependPart(parent_output_part_);
  task.payload.PrependPart(ShareString(part.SerializeAsString()));
}

absl::Status OutputEncoding::WriteTaskOutput(const Writer& write, std::string_view output) {
  FF_ASSIGN_OR_RETURN(const auto summary, TakeTrailer<proto::EncodingSummary>(output));
  const std::string& task_header = summary.header();
  if (output_header_.has_value()) {
    FF_RETURN_IF_ERROR(CheckTaskHeader(*output_header_, parent_partial_line_ + task_header,
                                       request_.format() == EncodingRequest::BAM));
  } else if (!summary.has_output()) {
    if (!withheld_blocks_.has_value()) withheld_blocks_ = output;
    return absl::OkStatus();
  } else {
    if (withheld_blocks_.has_value() && !task_header.empty()) {
      EncodingRequest request = request_;
      request.set_is_first_task(true);
      request.set_parent_output(parent_output_);
      FF_ASSIGN_OR_RETURN(withheld_blocks_, EncodeText(std::move(request), task_header));
    }
    output_header_ = parent_partial_line_ + task_header;
    FF_RETURN_IF_ERROR(FinishHeader(write));
  }
  return WriteBlocks(write, output);
}

absl::Status OutputEncoding::FinishHeader(const Writer& write) {
  if (!output_header_.has_value()) output_header_ = parent_partial_line_;
  const std::optional<std::string> blocks = std::exchange(withheld_blocks_, std::nullopt);
  return blocks.has_value() ? WriteBlocks(write, *blocks) : absl::OkStatus();
}

absl::Status OutputEncoding::WriteBlocks(const Writer& write, std::string_view blocks) const {
  if (!IsCompressed()) return write(blocks);
  if (!blocks.ends_with(kEndMarker)) {
    return absl::DataLossError(
        absl::StrCat("a task output of ", blocks.size(), " bytes lacks the BGZF end marker"));
  }
  return write(blocks.substr(0, blocks.size() - kEndMarker.size()));
}

absl::Status OutputEncoding::WriteTrailer(const Writer& write, std::string_view text) {
  if (!IsEnabled()) return write(text);
  FF_RETURN_IF_ERROR(FinishHeader(write));
  if (!text.empty()) {
    if (request_.sort_step() != EncodingRequest::NO_SORT) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "--sort cannot include the %d bytes that the wrapper script wrote after the program",
          text.size()));
    }
    const absl::StatusOr<std::string> blocks = EncodeWrapperOutput(text);
    FF_RETURN_IF_ERROR(AddContext(blocks.status(), "the output of the wrapper script"));
    FF_RETURN_IF_ERROR(WriteBlocks(write, *blocks));
  }
  return write(IsCompressed() ? kEndMarker : "");
}

absl::StatusOr<std::string> OutputEncoding::EncodeWrapperOutput(std::string_view text) const {
  std::string header;
  if (IsSamRequest(request_)) {
    // The records belong under the output's header, also if they have one of their own.
    header = parent_header_ + std::string(FindHeader(output_header_.value_or("")));
    const std::string wrapper_header(TakePrefix(text, FindHeader(text).size()));
    FF_RETURN_IF_ERROR(CheckTaskHeader(header, wrapper_header));
  }
  EncodingRequest request = request_;
  request.set_header_line_count(0);
  request.set_parent_output(CompressParentOutput(header));
  if (!read_groups_.empty()) request.set_read_group_id(read_groups_.back().id);
  return EncodeText(std::move(request), text);
}

absl::StatusOr<std::string> OutputEncoding::EncodeText(EncodingRequest request,
                                                       std::string_view text) const {
  request.clear_read_extraction();
  FF_ASSIGN_OR_RETURN(const std::string output, RunEncoder(request, text));
  std::string_view blocks = output;
  if (request.sort_step() != EncodingRequest::NO_SORT)
    FF_RETURN_IF_ERROR(TakeTrailer<proto::RunSummary>(blocks).status());
  FF_RETURN_IF_ERROR(TakeTrailer<proto::EncodingSummary>(blocks).status());
  return std::string(blocks);
}

absl::StatusOr<std::string> RunEncoder(const EncodingRequest& request, std::string_view text) {
  UniqueFd input(memfd_create("encoder-input", MFD_CLOEXEC));
  if (!input.IsValid()) return MakeErrnoError("memfd_create failed");
  FF_RETURN_IF_ERROR(WriteFullyAt(input.Get(), 0, std::as_bytes(std::span(text))));
  return RunEncoder(request, std::move(input));
}

absl::StatusOr<std::string> RunEncoder(const EncodingRequest& request, UniqueFd input) {
  const UniqueFd output(memfd_create("encoder-output", MFD_CLOEXEC));
  if (!output.IsValid()) return MakeErrnoError("memfd_create failed");
  EncoderProcess process;
  FF_RETURN_IF_ERROR(process.StartEncoder(request, std::move(input), output.Get()));
  FF_RETURN_IF_ERROR(process.WaitForExit());
  return ReadTextFile(absl::StrCat("/proc/self/fd/", output.Get()), SSIZE_MAX);
}

}  // namespace flockfork
