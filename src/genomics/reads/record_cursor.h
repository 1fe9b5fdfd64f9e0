#pragma once

#include "genomics/reads/record_summary.h"
#include "genomics/reads/task_cutter.h"

namespace flockfork {

// Steps through the record summaries of one input across its lanes, and names the records since the
// last cut. Not thread-safe.
class RecordCursor {
 public:
  struct Records {
    std::vector<LaneRange> lane_ranges;
    proto::TaskReads reads;
    std::vector<std::shared_ptr<const void>> spool_files;  // Each exists until its last release.
  };

  // `take_range` works as ScanScheduler::TakeRange.
  RecordCursor(const LaneFiles& lanes, JobStorage& storage, LaneOpener open_lane,
               std::function<absl::StatusOr<ScannedRange>()> take_range)
      : lanes_(lanes),
        storage_(storage),
        open_lane_(std::move(open_lane)),
        take_range_(std::move(take_range)) {}

  // Returns whether another record follows in any lane.
  absl::StatusOr<bool> FindRecord();
  // Returns true only if FindRecord would, and the record is valid and not its lane's first.
  bool IsInsideRange() const { return index_ > 0 && index_ + 1 < range_.result.record_count(); }

  // These describe the record found.
  const RecordSummary& GetRecord() const { return record_; }
  bool IsFasta() const { return header_marker_ == '>'; }
  bool IsAtLaneStart() const { return GetLaneRecordIndex() == 0; }
  absl::StatusOr<std::string> ReadTemplateName() const;
  absl::Status CheckRecordBody() const;
  absl::Status MakeRecordError(absl::string_view cause) const;

  void SkipRecord() {
    if (!segment_.has_value()) StartSegment();
    ++index_;
    record_ = TakeRecordSummary(unread_summaries_);
  }

  // Considers only the records since the last cut.
  bool HasRecordsOfEarlierLane() const { return !records_.lane_ranges.empty(); }

  // Cuts before the record found, or at the end of the input.
  Records CutRecords();

  // Returns the approximate share of the stored bytes before the cursor, unless a lane is a stream.
  std::optional<double> GetProgressFraction() const;

 private:
  struct Chunk {
    uint64_t checksum = 0;
    proto::JobFileExtent extent;
    std::shared_ptr<const void> spool_file;  // Null unless the lane is spooled.
  };

  uint64_t GetLaneRecordIndex() const { return range_record_index_ + index_; }
  const LaneFile& GetLane() const { return *lanes_[range_.lane_index]; }
  absl::Status GetRangeError() const;
  absl::Status LoadRange();
  absl::Status AppendChunks();
  proto::ReadSegment CreateSegment() const;
  void ListChunks(uint64_t end_index, proto::ReadSegment& segment) const;
  void StartSegment();
  void FinishSegment();

  const LaneFiles& lanes_;
  JobStorage& storage_;
  const LaneOpener open_lane_;
  const std::function<absl::StatusOr<ScannedRange>()> take_range_;
  uint32_t header_marker_ = 0;  // Of the input's first record.
  std::string last_name_;       // Of the ranges so far.
  Records records_;

  ScannedRange range_;
  uint64_t range_record_index_ = 0;  // In its lane.
  uint64_t range_begin_offset_ = 0;  // In the stored file.
  uint64_t range_end_offset_ = 0;
  std::string summaries_;
  std::string_view unread_summaries_;
  uint64_t index_ = 0;  // Of record_ in range_.
  RecordSummary record_;

  std::optional<proto::ReadSegment> segment_;  // The lane's records since the last cut.
  uint64_t segment_record_index_ = 0;          // In the lane.
  std::deque<Chunk> chunks_;  // Of the lane, from the start of the last segment on.
  uint64_t first_chunk_index_ = 0;
  uint64_t earlier_chunk_end_index_ = 0;  // Of the lane's ranges before range_.
};

}  // namespace flockfork
