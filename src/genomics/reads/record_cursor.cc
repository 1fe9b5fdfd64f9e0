#include "genomics/reads/record_cursor.h"

#include <algorithm>
#include <iostream>
#include <utility>

#include "genomics/compression/zstd_frame.h"
#include "genomics/lanes/checked_file_reader.h"
#include "genomics/reads/range_scanner.h"
#include "genomics/reads/segment_reader.h"
#include "job_files/job_file_owner.h"

namespace flockfork {

absl::StatusOr<bool> RecordCursor::FindRecord() {
  while (index_ == range_.result.record_count()) {
    FF_RETURN_IF_ERROR(GetRangeError());
    if (range_.result.lacks_bgzf_end_marker()) {
      range_.result.clear_lacks_bgzf_end_marker();
      std::cerr << absl::StrFormat(
          "flockfork: warning: %s has no BGZF end-of-file marker, so it may be truncated\n",
          GetLane().GetPath());
    }
    if (range_.result.ends_lane() && range_.lane_index + 1 == lanes_.size()) return false;
    FF_RETURN_IF_ERROR(LoadRange());
  }
  return true;
}

absl::StatusOr<std::string> RecordCursor::ReadTemplateName() const {
  if (index_ == 0) return range_.result.first_name();
  proto::ReadSegment segment = CreateSegment();
  ListChunks(first_chunk_index_ + chunks_.size(), segment);
  return ReadFirstTemplateName(segment, storage_.GetAccess(), open_lane_);
}

absl::Status RecordCursor::CheckRecordBody() const {
  const bool is_last = index_ + 1 == range_.result.record_count();
  return is_last && range_.result.error().is_in_last_record() ? GetRangeError() : absl::OkStatus();
}

absl::Status RecordCursor::MakeRecordError(absl::string_view cause) const {
  return AddRecordContext(absl::DataLossError(cause), GetLane().GetPath(), GetLaneRecordIndex());
}

RecordCursor::Records RecordCursor::CutRecords() {
  FinishSegment();
  return std::exchange(records_, {});
}

std::optional<double> RecordCursor::GetProgressFraction() const {
  const uint64_t record_count = std::max<uint64_t>(range_.result.record_count(), 1);
  uint64_t cut_bytes =
      range_begin_offset_ + (range_end_offset_ - range_begin_offset_) * index_ / record_count;
  uint64_t total_bytes = 0;
  for (size_t index = 0; index < lanes_.size(); ++index) {
    const std::optional<uint64_t> size = lanes_[index]->GetSize();
    if (!size.has_value()) return std::nullopt;
    total_bytes += *size;
    if (index < range_.lane_index) cut_bytes += *size;
  }
  return cut_bytes >= total_bytes ? 1 : static_cast<double>(cut_bytes) / total_bytes;
}

absl::Status RecordCursor::GetRangeError() const {
  const proto::ScanResult::Error& error = range_.result.error();
  return {static_cast<absl::StatusCode>(error.code()), error.message()};
}

absl::Status RecordCursor::LoadRange() {
  constexpr size_t kMaxSummaryBytes = size_t{1} << 30;
  if (range_.result.ends_lane()) {
    FinishSegment();
    chunks_.clear();
    first_chunk_index_ = range_record_index_ = range_end_offset_ = index_ = 0;
  }
  range_record_index_ += std::exchange(index_, 0);
  FF_ASSIGN_OR_RETURN(range_, take_range_());
  const proto::ScanResult& result = range_.result;
  range_begin_offset_ = range_end_offset_;
  range_end_offset_ =
      result.has_spool() ? result.spool().stored_offset() : result.end().bit_offset() / 8;
  if (!result.has_end()) range_end_offset_ = GetLane().GetSize().value_or(range_begin_offset_);
  FF_RETURN_IF_ERROR(AddRecordContext(AppendChunks(), GetLane().GetPath(), range_record_index_));
  if (result.record_count() == 0) return absl::OkStatus();

  if (header_marker_ == 0) header_marker_ = result.end_context().header_marker();
  if (result.end_context().header_marker() != header_marker_) {
    return MakeRecordError("the lanes of one --input mix FASTQ and FASTA");
  }
  FF_ASSIGN_OR_RETURN(summaries_, DecompressZstdFrame(result.records(), kMaxSummaryBytes));
  unread_summaries_ = summaries_;
  record_ = TakeRecordSummary(unread_summaries_);
  record_.repeats_name = std::exchange(last_name_, result.last_name()) == result.first_name();
  return absl::OkStatus();
}

// Consecutive scans share the chunks of the record between them.
absl::Status RecordCursor::AppendChunks() {
  const proto::ScanResult& result = range_.result;
  const uint64_t skipped_count = range_.first_chunk_index - first_chunk_index_;
  earlier_chunk_end_index_ = first_chunk_index_ + chunks_.size();
  for (int index = 0; index < result.chunk_checksums_size(); ++index) {
    Chunk chunk{result.chunk_checksums(index)};
    if (skipped_count + index < chunks_.size()) {
      if (chunks_[skipped_count + index].checksum != chunk.checksum) return MakeModifiedFileError();
      continue;
    }
    if (result.has_spool()) {
      chunk.extent = result.spool().chunks(index);
      const proto::JobFileName& name = chunk.extent.file();
      if (!chunks_.empty() && chunks_.back().extent.file().file_id() == name.file_id()) {
        chunk.spool_file = chunks_.back().spool_file;
      } else {
        chunk.spool_file = std::make_shared<JobFileOwner>(storage_.GetLease().GetClient(), name);
      }
    }
    chunks_.push_back(std::move(chunk));
  }
  return CheckTaskBytes(skipped_count * kInputBlockBytes, range_.is_gzip);
}

// Returns a segment without chunks that starts at the record found.
proto::ReadSegment RecordCursor::CreateSegment() const {
  const proto::ScanResult::Checkpoint* checkpoint = &range_.result.checkpoints(0);
  for (const proto::ScanResult::Checkpoint& candidate : range_.result.checkpoints()) {
    if (candidate.record_index() <= index_) checkpoint = &candidate;
  }
  proto::ReadSegment segment;
  *segment.mutable_location() = GetLane().GetLocation();
  segment.set_bam_mates(GetLane().GetBamMates());
  segment.set_is_gzip(range_.is_gzip);
  *segment.mutable_start() = checkpoint->position();
  segment.set_skipped_bytes(checkpoint->skipped_bytes());
  segment.set_skipped_record_count(index_ - checkpoint->record_index());
  return segment;
}

void RecordCursor::ListChunks(uint64_t end_index, proto::ReadSegment& segment) const {
  for (uint64_t index = GetChunkIndex(segment.start().bit_offset()); index < end_index; ++index) {
    const Chunk& chunk = chunks_.at(index - first_chunk_index_);
    segment.add_chunk_checksums(chunk.checksum);
    if (chunk.spool_file != nullptr) *segment.add_spooled_chunks() = chunk.extent;
  }
}

void RecordCursor::StartSegment() {
  segment_ = CreateSegment();
  segment_record_index_ = GetLaneRecordIndex();
  for (; first_chunk_index_ < GetChunkIndex(segment_->start().bit_offset()); ++first_chunk_index_) {
    chunks_.pop_front();
  }
}

// The task gets the chunks that the scan had read when it found the next header.
void RecordCursor::FinishSegment() {
  if (!segment_.has_value()) return;
  const auto& header_counts = range_.result.chunk_header_counts();
  const uint64_t chunk_count =
      std::upper_bound(header_counts.begin(), header_counts.end(), index_) - header_counts.begin();
  ListChunks(std::max(earlier_chunk_end_index_, range_.first_chunk_index + chunk_count), *segment_);
  for (int index = 0; index < segment_->spooled_chunks_size(); ++index) {
    records_.spool_files.push_back(chunks_[index].spool_file);
  }
  segment_->set_record_count(GetLaneRecordIndex() - segment_record_index_);
  records_.lane_ranges.push_back(
      {range_.lane_index, GetLane().GetPath(), segment_record_index_, segment_->record_count()});
  *records_.reads.add_segments() = *std::exchange(segment_, std::nullopt);
}

}  // namespace flockfork
