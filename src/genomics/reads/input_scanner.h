#pragma once

#include "genomics/reads/block_prefetcher.h"
#include "genomics/reads/record_parser.h"
#include "genomics/reads/segment_builder.h"
#include "genomics/reads/task_cutter.h"

namespace flockfork {

// Reads the records of one input across its lanes, and collects those since the last cut.
class InputScanner : private TextSource {
 public:
  struct Records {
    std::vector<LaneRange> lane_ranges;
    std::vector<PayloadSegment> segments;
  };

  explicit InputScanner(const LaneFiles& lanes);

  // A stop request makes later calls fail instead of waiting for text.
  void SetStopToken(std::stop_token stop_token) { stop_token_ = std::move(stop_token); }

  // Returns whether another record follows in any lane.
  absl::StatusOr<bool> FindRecord();

  // Returns the parser of the current lane, which consumes the record that FindRecord found.
  RecordParser& GetParser() { return *parser_; }

  // Considers only the records since the last cut.
  bool HasRecordsOfEarlierLane() const { return !records_.lane_ranges.empty(); }

  // Cuts before the record that FindRecord found, or at the end of the input.
  Records CutRecords();

  // Returns the share of the stored bytes before the last cut, unless a lane is a stream.
  std::optional<double> GetProgressFraction() const;

 private:
  absl::StatusOr<std::string_view> ReadText() override;
  std::optional<UnmarkedBgzfEnd> GetUnmarkedBgzfEnd() const override { return unmarked_bgzf_end_; }
  bool IsCompressed() const override { return is_compressed_; }

  void StartLane(size_t lane_index);
  void FinishSegment();

  const LaneFiles& lanes_;
  BlockPrefetcher prefetcher_;
  std::stop_token stop_token_;
  char header_marker_ = '\0';  // Of the input's first record.
  Records records_;
  uint64_t gzip_bytes_since_cut_ = 0;

  // The state of the current lane.
  size_t lane_index_ = 0;
  std::optional<RecordParser> parser_;
  SegmentBuilder segment_builder_;
  uint64_t cut_record_index_ = 0;
  std::optional<UnmarkedBgzfEnd> unmarked_bgzf_end_;
  bool is_compressed_ = false;
};

}  // namespace flockfork
