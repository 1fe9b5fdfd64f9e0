#pragma once

#include <list>
#include <map>

#include "genomics/alignments/bam_lane.h"
#include "genomics/reads/task_cutter.h"
#include "map/job/lane_collator.h"
#include "map/job/output_driver.h"

namespace flockfork {

// Runs a LaneCollator for each lane that needs one, from when the cuts reach that lane. It must
// never be destroyed. Thread-safe.
class CollationDriver final : public CollatedLanes, private OutputDriver::InputStage {
 public:
  CollationDriver(const BamInputs& inputs, size_t input_count, JobQueue& queue,
                  OutputDriver& output_driver);

  absl::StatusOr<std::optional<ScannedRange>> TakeRange(size_t input_index, size_t lane_index,
                                                        const proto::ScanRequest& globs,
                                                        const std::stop_token& stop_token) override;
  absl::StatusOr<std::string> ReadText(proto::TaskReads reads) override;

 private:
  // The next scan of one input in one lane.
  struct Cursor {
    int pass_index = 0;  // A single input has all pairs, and then all other reads.
    size_t range_index = 0;
    int scan_index = 0;
  };
  struct WaitingTask {
    proto::TaskInput input;
    TaskPayload payload;
    PayloadCallback submit;
  };

  void ApplyLoss(const Loss& loss) override;
  void ResolvePayload(const TaskPayload& payload, PayloadCallback submit) override;
  void HandleChange() override;

  // Returns false if the caller must wait.
  bool AdvanceCursor(size_t input_index, size_t lane_index, std::optional<ScannedRange>& range);
  // Makes `reads` name the current files of its ranges. Returns false if one is not available.
  bool ResolveReads(proto::TaskReads& reads);

  const BamInputs& inputs_;
  const bool splits_mates_;
  JobQueue& queue_;
  OutputDriver& output_driver_;

  // The mutex of output_driver_ guards these.
  std::map<size_t, LaneCollator> collators_;             // By lane index.
  std::map<std::pair<size_t, size_t>, Cursor> cursors_;  // By input index and lane index.
  std::list<WaitingTask> waiting_tasks_;

  const LaneCollator::Context context_;
};

}  // namespace flockfork
