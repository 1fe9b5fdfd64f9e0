#include "genomics/reads/task_cutter.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include <deque>

#include "genomics/reads/cut_selector.h"
#include "genomics/reads/input_scanner.h"
#include "genomics/reads/mate_name_check.h"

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
      has_mate_lanes_ |= inputs_.size() > 1 && lanes.size() > 1;
    }
  }

  size_t GetInputCount() const override { return inputs_.size(); }

  void SetBatchBaseCount(uint64_t base_count) override {
    FF_CHECK(task_index_ == 0);
    batch_base_count_ = base_count;
  }

  void EnableCutsAtLaneEnds() override { cuts_at_lane_ends_ = true; }
  void EnableBlankLinesAtFastaCuts() override { adds_blank_lines_ = true; }
  void RequireReadNames() override { requires_read_names_ = true; }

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
    FF_ASSIGN_OR_RETURN(const bool has_first_record, scanners_[0]->FindRecord());
    if (has_first_record) task.first_read_name = scanners_[0]->GetParser().GetTemplateName();
    FF_RETURN_IF_ERROR(ScanUntilCut(selector));
    FF_ASSIGN_OR_RETURN(const bool has_record, scanners_[0]->FindRecord());
    if (scanners_.size() > 1) FF_RETURN_IF_ERROR(FindMate(has_record));

    std::vector<std::vector<PayloadSegment>> segments_by_input;
    for (const auto& scanner : scanners_) {
      InputScanner::Records records = scanner->CutRecords();
      if (segments_by_input.empty()) task.lane_ranges = std::move(records.lane_ranges);
      if (adds_blank_lines_ && has_record && scanner->GetParser().IsFasta()) {
        records.segments.back().blank_line_count = 1;
      }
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
      if (has_mate_lanes_ || requires_read_names_) FF_RETURN_IF_ERROR(CheckNextNames());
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
      selector.AddRead(scanner.GetParser().GetLastRecordSize(), scanner.GetParser().IsFasta());
      if (scanners_.size() > 1) {
        FF_RETURN_IF_ERROR(SkipMate());
        const RecordParser& mate_parser = scanners_[1]->GetParser();
        selector.AddRead(mate_parser.GetLastRecordSize(), mate_parser.IsFasta());
      }
      selector.FinishRecords();
    }
  }

  absl::Status CheckNextNames() {
    const auto continues_lane = [](const auto& scanner) {
      return scanner->GetParser().IsBeforeNamedRecord();
    };
    if (std::ranges::all_of(scanners_, continues_lane)) return absl::OkStatus();
    bool starts_lane = false;
    for (const auto& scanner : scanners_) {
      FF_ASSIGN_OR_RETURN(const bool has_record, scanner->FindRecord());
      if (!has_record) return absl::OkStatus();
      const RecordParser& parser = scanner->GetParser();
      if (requires_read_names_ && task_index_ > 1 && parser.HasEmptyHeader()) {
        return parser.MakeRecordError(
            "the read has no name, so the program's output for it would depend on the cuts; give "
            "every read a name");
      }
      starts_lane |= parser.GetRecordIndex() == 0;
    }
    if (!has_mate_lanes_ || !starts_lane) return absl::OkStatus();
    const std::string name(scanners_[0]->GetParser().GetTemplateName());
    const std::string mate_name(scanners_[1]->GetParser().GetTemplateName());
    if (mate_name_check_.AddPair(name, mate_name)) return absl::OkStatus();
    return scanners_[1]->GetParser().MakeRecordError(
        absl::StrFormat("the read %s would be the mate of %s; list the lanes of both --input "
                        "options in the same order",
                        absl::CHexEscape(mate_name), absl::CHexEscape(name)));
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
  bool adds_blank_lines_ = false;
  bool requires_read_names_ = false;
  bool has_mate_lanes_ = false;
  MateNameCheck mate_name_check_;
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
