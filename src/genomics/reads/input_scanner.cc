#include "genomics/reads/input_scanner.h"

#include <iostream>
#include <utility>

namespace flockfork {
namespace {

constexpr uint64_t kMaxGzipBytesPerTask = uint64_t{500} << 20;

}  // namespace

InputScanner::InputScanner(const LaneFiles& lanes) : lanes_(lanes), prefetcher_(lanes) {
  StartLane(0);
}

absl::StatusOr<bool> InputScanner::FindRecord() {
  while (true) {
    FF_ASSIGN_OR_RETURN(const bool has_record, parser_->FindRecord());
    if (has_record) break;
    if (std::exchange(unmarked_bgzf_end_, std::nullopt).has_value()) {
      std::cerr << absl::StrFormat(
          "flockfork: warning: %s has no BGZF end-of-file marker, so it may be truncated\n",
          lanes_[lane_index_]->GetPath());
    }
    if (lane_index_ + 1 == lanes_.size()) return false;
    FinishSegment();
    StartLane(lane_index_ + 1);
  }
  if (header_marker_ == '\0') header_marker_ = parser_->GetHeaderMarker();
  if (parser_->GetHeaderMarker() != header_marker_) {
    return parser_->MakeRecordError("the lanes of one --input mix FASTQ and FASTA");
  }
  return true;
}

InputScanner::Records InputScanner::CutRecords() {
  FinishSegment();
  gzip_bytes_since_cut_ = 0;
  return std::exchange(records_, {});
}

std::optional<double> InputScanner::GetProgressFraction() const {
  uint64_t cut_bytes = segment_builder_.GetStoredOffset();
  uint64_t total_bytes = 0;
  for (size_t index = 0; index < lanes_.size(); ++index) {
    const std::optional<uint64_t> size = lanes_[index]->GetSize();
    if (!size.has_value()) return std::nullopt;
    total_bytes += *size;
    if (index < lane_index_) cut_bytes += *size;
  }
  return cut_bytes >= total_bytes ? 1 : static_cast<double>(cut_bytes) / total_bytes;
}

absl::StatusOr<std::string_view> InputScanner::ReadText() {
  FF_ASSIGN_OR_RETURN(TextBlock block, prefetcher_.TakeBlock(stop_token_));
  for (const SharedBytes& part : block.gzip_parts) gzip_bytes_since_cut_ += part.bytes.size();
  if (gzip_bytes_since_cut_ > kMaxGzipBytesPerTask) {
    return absl::OutOfRangeError(absl::StrFormat(
        "a task exceeds the limit of %d compressed bytes, because no cut can divide a record, "
        "records of one name or a batch of the program; give the reads distinct names, or lower "
        "the batch size (-K for bwa mem)",
        kMaxGzipBytesPerTask));
  }
  is_compressed_ = block.is_compressed;
  unmarked_bgzf_end_ = block.unmarked_bgzf_end;
  const std::string_view text = block.text.bytes;
  if (!text.empty()) segment_builder_.AppendBlock(std::move(block));
  return text;
}

void InputScanner::StartLane(size_t lane_index) {
  lane_index_ = lane_index;
  parser_.emplace(lanes_[lane_index]->GetPath(), static_cast<TextSource&>(*this));
  segment_builder_ = {};
  cut_record_index_ = 0;
}

void InputScanner::FinishSegment() {
  const uint64_t record_count = parser_->GetRecordIndex() - cut_record_index_;
  if (record_count == 0) return;
  records_.lane_ranges.push_back(
      {lane_index_, lanes_[lane_index_]->GetPath(), cut_record_index_, record_count});
  records_.segments.push_back(segment_builder_.CutSegment(parser_->GetOffset()));
  cut_record_index_ += record_count;
}

}  // namespace flockfork
