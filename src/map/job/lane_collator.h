#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "job_output/shuffle_planner.h"
#include "proto/map_task.pb.h"

namespace flockfork {

// A sans-IO state machine that brings the mates of one BAM or CRAM lane together. Decode tasks
// write runs, and a collate task turns each range of those into FASTQ. It recovers by the rule of
// OutputController. Not thread-safe.
class LaneCollator {
 public:
  struct Context {
    OutputIo& io;
    LossTracker& losses;
    decltype(ShuffleContext::on_failure) on_failure;  // Must call ApplyLoss.
    std::function<void(const proto::TaskInput&, SummaryCallback)> run_task;
    size_t clone_count = 1;
  };

  // The requests lack only the fields that select a range.
  LaneCollator(proto::DecodeRequest decode_request, proto::CollateRequest collate_request,
               Context context);

  // Is known once the whole lane is decoded.
  std::optional<size_t> GetRangeCount() const;
  // Returns null unless the range is available, and then has it produced.
  const proto::CollatedRange* RequestRange(size_t range_index);
  const proto::JobFileName& GetRangeFile(size_t range_index) const {
    return ranges_[range_index].summary->file();
  }

  void ApplyLoss(const Loss& loss);
  const absl::Status& GetError() const { return error_; }

 private:
  uint64_t GetEndOffset(size_t task_index) const;
  // Starts the tasks that are due. Each event ends with it.
  void StartTasks();
  void VerifyGuesses();
  void StartDecodeTask(size_t index);
  void StartCollateTask(size_t index);
  void HandleRange(size_t index, SharedSummary summary);
  void ReportModifiedInput();

  const proto::DecodeRequest decode_request_;
  const proto::CollateRequest collate_request_;
  const Context context_;
  const uint64_t task_bytes_;
  absl::Status error_;
  size_t running_count_ = 0;

  std::deque<Producer> decode_tasks_;
  std::set<size_t> missing_task_indexes_;
  // The exact start of each verified decode task, and of the next one.
  std::vector<uint64_t> start_positions_{0};

  std::optional<ShufflePlanner> shuffle_;
  std::vector<Producer> ranges_;
  std::vector<proto::CollatedRange> range_contents_;
  std::set<size_t> requested_range_indexes_;  // Of missing ranges.
  size_t collated_range_count_ = 0;
  uint64_t uncollated_checksum_ = 0;
};

}  // namespace flockfork
