#include "map/input/task_cutter.h"

#include <absl/strings/str_join.h>

#include <deque>

#include "map/input/cut_selector.h"
#include "map/input/input_scanner.h"

namespace flockfork {
namespace {

// Parses all inputs in lockstep on the calling thread. Decompression, which takes most of the time,
// runs on the scanners' threads.
class LockstepCutter : public TaskCutter {
 public:
  LockstepCutter(std::span<const std::string> inputs, std::vector<LaneFiles> lanes_by_input)
      : inputs_(inputs.begin(), inputs.end()), lanes_by_input_(std::move(lanes_by_input)) {
    for (const LaneFiles& lanes : lanes_by_input_) {
      scanners_.push_back(std::make_unique<InputScanner>(lanes));
    }
  }

  size_t GetInputCount() const override { return inputs_.size(); }

  void SetBatchBaseCount(uint64_t base_count) override {
    FF_CHECK(task_index_ == 0);
    batch_base_count_ = base_count;
  }

  void EnableCutsAtLaneEnds() override { cuts_at_lane_ends_ = true; }

  absl::StatusOr<InputTask> CutTask(const std::stop_token& stop_token) override {
    FF_RETURN_IF_ERROR(PeekTask(0, stop_token).status());
    InputTask task = std::move(pending_tasks_.front());
    pending_tasks_.pop_front();
    return task;
  }

  absl::StatusOr<const InputTask*> PeekTask(size_t skipped_count,
                                            const std::stop_token& stop_token) override {
    for (const auto& scanner : scanners_) scanner->SetStopToken(stop_token);
    while (pending_tasks_.size() <= skipped_count) {
      FF_RETURN_IF_ERROR(status_);
      absl::StatusOr<InputTask> task = ScanTask();
      status_ = task.status();
      if (task.ok()) pending_tasks_.push_back(*std::move(task));
    }
    return &pending_tasks_[skipped_count];
  }

 private:
  absl::StatusOr<InputTask> ScanTask() {
    InputTask task{.first_record_index = record_index_};
    CutSelector selector(task_index_++, batch_base_count_);
    FF_RETURN_IF_ERROR(ScanUntilCut(selector));
    FF_ASSIGN_OR_RETURN(const bool has_record, scanners_[0]->FindRecord());
    if (scanners_.size() > 1) FF_RETURN_IF_ERROR(FindMate(has_record));

    std::vector<std::vector<PayloadSegment>> segments_by_input;
    for (const auto& scanner : scanners_) {
      InputScanner::Records records = scanner->CutRecords();
      if (segments_by_input.empty()) task.lane_ranges = std::move(records.lane_ranges);
      segments_by_input.push_back(std::move(records.segments));
    }
    task.record_count = record_index_ - task.first_record_index;
    task.base_count = selector.GetBaseCount();
    task.is_last = !has_record;
    task.progress_fraction = task.is_last ? 1 : scanners_[0]->GetProgressFraction();
    task.payload = EncodeTaskPayload(segments_by_input);
    return task;
  }

  absl::Status ScanUntilCut(CutSelector& selector) {
    InputScanner& scanner = *scanners_[0];
    for (;; ++record_index_) {
      const bool has_reached_target = selector.HasReachedTarget();
      if (has_reached_target || !scanner.GetParser().ReadNormalizedRecord(/*text=*/nullptr)) {
        FF_ASSIGN_OR_RETURN(const bool has_record, scanner.FindRecord());
        if (!has_record || (cuts_at_lane_ends_ && scanner.HasRecordsOfEarlierLane())) {
          return absl::OkStatus();
        }
        if (has_reached_target &&
            selector.ShouldCutBefore(record_index_, scanner.GetParser().GetTemplateName())) {
          return absl::OkStatus();
        }
        FF_RETURN_IF_ERROR(scanner.GetParser().ReadRecord(/*text=*/nullptr));
      }
      selector.AddRead(scanner.GetParser().GetLastRecordSize());
      if (scanners_.size() > 1) {
        FF_RETURN_IF_ERROR(SkipMate());
        selector.AddRead(scanners_[1]->GetParser().GetLastRecordSize());
      }
      selector.FinishRecords();
    }
  }

  absl::Status SkipMate() {
    if (scanners_[1]->GetParser().ReadNormalizedRecord(/*text=*/nullptr)) return absl::OkStatus();
    FF_RETURN_IF_ERROR(FindMate(/*is_expected=*/true));
    return scanners_[1]->GetParser().ReadRecord(/*text=*/nullptr);
  }

  // `is_expected` tells whether the first input has record record_index_.
  absl::Status FindMate(bool is_expected) {
    FF_ASSIGN_OR_RETURN(const bool has_mate, scanners_[1]->FindRecord());
    if (has_mate == is_expected) return absl::OkStatus();
    return absl::DataLossError(absl::StrFormat(
        "%s: record %d: the mate is missing, because %s ends after %d records",
        inputs_[has_mate ? 1 : 0], record_index_ + 1, inputs_[has_mate ? 0 : 1], record_index_));
  }

  const std::vector<std::string> inputs_;
  const std::vector<LaneFiles> lanes_by_input_;
  std::vector<std::unique_ptr<InputScanner>> scanners_;
  uint64_t batch_base_count_ = 0;
  bool cuts_at_lane_ends_ = false;
  uint64_t task_index_ = 0;
  uint64_t record_index_ = 0;
  std::deque<InputTask> pending_tasks_;
  absl::Status status_;
};

}  // namespace

std::string DescribeRecords(std::span<const LaneRange> lane_ranges) {
  if (lane_ranges.empty()) return "no records";
  return absl::StrJoin(lane_ranges, " and ", [](std::string* text, const LaneRange& range) {
    absl::StrAppendFormat(text, "records %d to %d of %s", range.first_record_index + 1,
                          range.first_record_index + range.record_count, range.path);
  });
}

absl::StatusOr<std::unique_ptr<TaskCutter>> TaskCutter::Open(std::span<const std::string> inputs,
                                                             const LaneConverter& convert_lanes) {
  FF_CHECK(inputs.size() == 1 || inputs.size() == 2);
  FF_ASSIGN_OR_RETURN(std::vector<LaneFiles> lanes_by_input, OpenInputLanes(inputs));
  if (convert_lanes) FF_RETURN_IF_ERROR(convert_lanes(lanes_by_input));
  return std::make_unique<LockstepCutter>(inputs, std::move(lanes_by_input));
}

}  // namespace flockfork
