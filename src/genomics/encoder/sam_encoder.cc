#include "genomics/encoder/sam_encoder.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <set>

#include "genomics/alignments/task_header.h"
#include "genomics/reads/sam_header_line.h"

namespace flockfork {
namespace {

constexpr std::string_view kReadGroupPrefix = "\tRG:Z:";
constexpr size_t kMaxQuotedBytes = 60;
// For a header of many contigs, htslib takes longer than a small task. See journal/sort-shuffle.md.
constexpr size_t kMaxParsedHeaderBytes = 64 << 10;

absl::StatusOr<SamFields> SplitRecord(const std::string& line) {
  if (const std::optional<SamFields> fields = SplitSamRecord(line)) return *fields;
  return absl::InvalidArgumentError(
      absl::StrFormat("BAM, CRAM, --sort, --flagstat, read groups and tags need SAM, but the "
                      "program wrote a line that is not SAM: \"%s\"; "
                      "make it write SAM (-a for minimap2)",
                      absl::CHexEscape(line.substr(0, kMaxQuotedBytes))));
}

// SAM and htslib's records have 64-bit positions.
absl::Status CheckBamLimits(const bam1_t& record) {
  const bam1_core_t& core = record.core;
  for (const auto& [field, value] : {std::pair{"position", core.pos + 1},
                                     {"mate's position", core.mpos + 1},
                                     {"template length", core.isize}}) {
    if (std::abs(value) <= INT32_MAX) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "the %s of the read %s is %d, but the limit of BAM, CRAM and --sort is %d; write unsorted "
        "SAM, or split the reference sequence",
        field, bam_get_qname(&record), value, INT32_MAX));
  }
  return absl::OkStatus();
}

std::string GetReadGroupId(std::string_view line) {
  constexpr std::string_view kIdPrefix = "\tID:";
  if (line.find(kIdPrefix) == std::string_view::npos) return "";
  line.remove_prefix(line.find(kIdPrefix) + kIdPrefix.size());
  return std::string(TakeField(line, '\t'));
}

}  // namespace

absl::Status WriteToBgzf(BGZF* output, std::string_view text) {
  if (text.empty() || bgzf_write(output, text.data(), text.size()) >= 0) return absl::OkStatus();
  return MakeErrnoError("bgzf_write failed");
}

absl::Status SamEncoder::AppendParentText(std::string_view text) {
  if (!request_.is_first_task() && request_.format() == EncodingRequest::BAM) {
    // These lines need no change, and this task does not write them.
    const std::string_view lines = text.substr(0, std::min(text.find("@RG\t"), text.find('\r')));
    skipped_header_ = TakePrefix(text, FindHeader(lines.substr(0, lines.rfind('\n') + 1)).size());
  }
  FF_RETURN_IF_ERROR(AppendText(text));
  is_in_parent_text_ = false;
  parent_line_bytes_ = line_.size();
  return absl::OkStatus();
}

absl::Status SamEncoder::AppendText(std::string_view text) {
  if (!is_in_parent_text_ && !text.empty()) summary_.set_has_output(true);
  for (size_t end = text.find('\n'); end != std::string_view::npos; end = text.find('\n')) {
    line_ += text.substr(0, end);
    FF_RETURN_IF_ERROR(EncodeLine());
    line_.clear();
    text.remove_prefix(end + 1);
  }
  line_ += text;
  return absl::OkStatus();
}

absl::StatusOr<proto::EncodingSummary> SamEncoder::FinishText() {
  // A later task without output does not complete the parent's last line.
  if (!line_.empty() && (request_.is_first_task() || summary_.has_output())) {
    FF_RETURN_IF_ERROR(EncodeLine());
  }
  FF_RETURN_IF_ERROR(FinishHeader());
  statistics_.WriteSummary(request_, summary_);
  if (request_.precedes_conversion() && run_writer_ == nullptr) CompleteCramInput();
  return std::move(summary_);
}

void SamEncoder::CompleteCramInput() {
  proto::CramInput& input = *summary_.mutable_cram_input();
  for (proto::ReferenceSpan& span : *input.mutable_spans()) {
    const auto reference_id = static_cast<int>(span.reference_id());
    span.set_name(sam_hdr_tid2name(header_.get(), reference_id));
    span.set_sequence_length(sam_hdr_tid2len(header_.get(), reference_id));
  }
  for (std::string_view lines = header_text_; !lines.empty();) {
    const std::string_view line = TakeField(lines, '\n');
    if (line.starts_with("@RG\t")) input.add_read_group_lines(std::string(line));
  }
}

bool SamEncoder::IsHeaderLine() const { return is_in_header_ && StartsWithSamHeaderLine(line_); }

absl::Status SamEncoder::EncodeLine() {
  if (line_.ends_with('\r')) line_.pop_back();
  size_t parent_bytes = std::min(std::exchange(parent_line_bytes_, 0), line_.size());
  if (!request_.is_first_task() && !IsHeaderLine()) line_.erase(0, std::exchange(parent_bytes, 0));
  if (IsHeaderLine()) {
    AddHeaderLine(parent_bytes);
    return absl::OkStatus();
  }
  FF_RETURN_IF_ERROR(FinishHeader());
  if (is_in_parent_text_ && !request_.is_first_task()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const SamFields fields, SplitRecord(line_));
  if (ParsesRecords(request_)) {
    FF_RETURN_IF_ERROR(CheckReferenceName(fields.reference_name));
    FF_RETURN_IF_ERROR(CheckReferenceName(fields.mate_reference_name));
  }
  const size_t tags_offset = line_.size() - fields.tags.size();
  if (!is_in_parent_text_ && tag_restorer_.HasReads()) {
    FF_ASSIGN_OR_RETURN(const std::string tags,
                        tag_restorer_.MergeTags(fields, read_groups_, request_.tag_conflict()));
    line_.resize(tags_offset);
    line_ += tags;
  }
  if (!request_.read_group_id().empty()) SetReadGroupTag(tags_offset);
  if (request_.format() != EncodingRequest::BAM) {
    FF_RETURN_IF_ERROR(WriteToBgzf(output_, line_));
    FF_RETURN_IF_ERROR(WriteToBgzf(output_, "\n"));
  }
  return ParsesRecords(request_) ? ConvertRecord() : absl::OkStatus();
}

void SamEncoder::AddHeaderLine(size_t parent_bytes) {
  const bool is_replaced = line_.starts_with("@RG") && !request_.read_group_lines().empty();
  if (!is_in_parent_text_ && (!is_replaced || parent_bytes > 0)) {
    const std::string_view task_part = std::string_view(line_).substr(parent_bytes);
    summary_.mutable_header()->append(task_part).append("\n");
  }
  if (is_replaced) return;
  if (line_.starts_with("@RG")) read_groups_.program_ids.insert(GetReadGroupId(line_));
  absl::StrAppend(&header_text_, line_, "\n");
}

absl::Status SamEncoder::AddReadGroupLines() {
  const std::set<std::string>& program_ids = read_groups_.program_ids;
  // As with `bwa mem -H`, the program's lines can be those of the input.
  const bool repeats_input_ids = std::ranges::any_of(
      request_.input_read_group_lines(),
      [&](const std::string& line) { return program_ids.contains(GetReadGroupId(line)); });
  read_groups_.keeps_tags =
      request_.read_group_lines().empty() && (program_ids.empty() || repeats_input_ids);
  // SAM without a header stays so.
  const bool uses_input_lines =
      read_groups_.keeps_tags && program_ids.empty() &&
      (!header_text_.empty() || request_.format() == EncodingRequest::BAM);
  std::string text;
  std::set<std::string> ids;
  for (const std::string& line :
       uses_input_lines ? request_.input_read_group_lines() : request_.read_group_lines()) {
    if (const std::string id = GetReadGroupId(line); !ids.insert(id).second) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "the BAM input has different read groups with ID:%s; replace them with --read-group",
          id));
    }
    absl::StrAppend(&text, line, "\n");
  }
  header_text_.insert(std::min(("\n" + header_text_).find("\n@PG"), header_text_.size()), text);
  return absl::OkStatus();
}

absl::Status SamEncoder::FinishHeader() {
  if (!std::exchange(is_in_header_, false)) return absl::OkStatus();
  FF_RETURN_IF_ERROR(AddReadGroupLines());
  const bool is_bam = request_.format() == EncodingRequest::BAM;
  const bool writes_header = request_.is_first_task() && !request_.precedes_conversion();
  if (writes_header && !is_bam) FF_RETURN_IF_ERROR(WriteToBgzf(output_, header_text_));
  if (!ParsesRecords(request_)) return absl::OkStatus();
  if (run_writer_ != nullptr) FF_RETURN_IF_ERROR(run_writer_->SetHeader(header_text_));
  const bool needs_sequence_lengths = request_.precedes_conversion() && run_writer_ == nullptr;
  if (!request_.is_first_task() && !needs_sequence_lengths &&
      skipped_header_.size() + header_text_.size() > kMaxParsedHeaderBytes &&
      AddReferences(skipped_header_, references_) && AddReferences(header_text_, references_) &&
      !references_.empty()) {
    return ParseHeader("@SQ\tSN:0\tLN:1\n@SQ\tSN:1\tLN:1\n");
  }
  FF_RETURN_IF_ERROR(ParseWholeHeader());
  if (run_writer_ != nullptr) FF_RETURN_IF_ERROR(DeclareCoordinateOrder(header_.get()));
  if (writes_header && is_bam && bam_hdr_write(output_, header_.get()) != 0) {
    return MakeErrnoError("bam_hdr_write failed");
  }
  return absl::OkStatus();
}

absl::Status SamEncoder::ParseWholeHeader() {
  references_.clear();
  return ParseHeader(std::string(skipped_header_) + header_text_);
}

absl::Status SamEncoder::ParseHeader(const std::string& text) {
  header_.reset(sam_hdr_parse(text.size(), text.c_str()));
  return header_ != nullptr ? absl::OkStatus()
                            : absl::InvalidArgumentError("the program's SAM header is invalid");
}

void SamEncoder::SetReadGroupTag(size_t tags_offset) {
  // A record has two tags if, for example, `bwa mem -R` also copies one from the read's comment.
  size_t tag_offset = line_.size();
  for (size_t offset = line_.find(kReadGroupPrefix, tags_offset); offset != std::string::npos;
       offset = line_.find(kReadGroupPrefix, offset)) {
    line_.erase(offset, line_.find('\t', offset + 1) - offset);
    tag_offset = offset;
  }
  line_.insert(tag_offset, request_.read_group_id()).insert(tag_offset, kReadGroupPrefix);
}

// sam_parse1 would turn a record with an unknown name into an unmapped one.
absl::Status SamEncoder::CheckReferenceName(std::string_view name) {
  if (name == "*" || name == "=") return absl::OkStatus();
  if (references_.contains(name)) return absl::OkStatus();
  // htslib also knows the alternative names.
  if (!references_.empty()) FF_RETURN_IF_ERROR(ParseWholeHeader());
  const std::string terminated_name(name);
  if (sam_hdr_name2tid(header_.get(), terminated_name.c_str()) >= 0) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "BAM, CRAM, --sort or --flagstat needs an @SQ header line for the reference sequence "
      "\"%s\", but the program wrote none; make it write its whole SAM header",
      terminated_name));
}

int32_t SamEncoder::ReplaceReferenceName(std::string_view field, const char* placeholder) {
  if (field == "*" || field == "=") return -1;
  const int32_t reference_id = references_.at(field);
  line_.replace(field.data() - line_.data(), field.size(), placeholder);
  return reference_id;
}

absl::Status SamEncoder::ConvertRecord() {
  std::array<int32_t, 2> reference_ids{};  // Of the placeholders.
  if (!references_.empty()) {
    FF_ASSIGN_OR_RETURN(const SamFields fields, SplitRecord(line_));
    reference_ids[1] = ReplaceReferenceName(fields.mate_reference_name, "1");
    reference_ids[0] = ReplaceReferenceName(fields.reference_name, "0");
  }
  kstring_t text{.l = line_.size(), .m = line_.size() + 1, .s = line_.data()};
  if (sam_parse1(&text, header_.get(), record_.get()) >= 0) {
    if (request_.format() == EncodingRequest::BAM || run_writer_ != nullptr) {
      FF_RETURN_IF_ERROR(CheckBamLimits(*record_));
    }
    for (int32_t* const id : {&record_->core.tid, &record_->core.mtid}) {
      if (!references_.empty() && *id >= 0) *id = reference_ids.at(*id);
    }
    if (run_writer_ != nullptr) return run_writer_->AddRecord(*record_);
    statistics_.AddRecord(*record_);
    if (request_.format() != EncodingRequest::BAM || bam_write1(output_, record_.get()) >= 0) {
      return absl::OkStatus();
    }
  }
  // sam_parse1 has replaced the tab after the read name with NUL.
  return absl::InvalidArgumentError(absl::StrFormat(
      "cannot convert the SAM record of the read %s to BAM", line_.substr(0, line_.find('\0'))));
}

}  // namespace flockfork
