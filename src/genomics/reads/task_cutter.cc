#include "genomics/reads/task_cutter.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include <deque>

#include "genomics/reads/cut_selector.h"
#include "genomics/reads/mate_name_check.h"
#include "genomics/reads/record_cursor.h"
#include "proto/map_task.pb.h"

namespace flockfork {
namespace {

// Steps through the record summaries of all inputs in lockstep, on the calling thread.
class LockstepCutter : public TaskCutter {
 public:
  LockstepCutter(std::vector<LaneFiles> lanes_by_input, JobStorage& storage, LaneOpener open_lane,
                 CutOptions options)
      : lanes_by_input_(std::move(lanes_by_input)),
        storage_(storage),
        open_lane_(std::move(open_lane)),
        options_(std::move(options)) {
    for (const LaneFiles& lanes : lanes_by_input_) {
      cursors_.push_back(std::make_unique<RecordCursor>(
          lanes, storage_, open_lane_,
          [this, index = cursors_.size()] { return schedulers_[index].TakeRange(stop_token_); }));
      has_mate_lanes_ |= lanes_by_input_.size() > 1 && lanes.size() > 1;
    }
  }

  size_t GetInputCount() const override { return cursors_.size(); }

  void SetScanPool(ScanPool pool) override {
    pool_ = std::move(pool);
    for (ScanScheduler& scheduler : schedulers_) scheduler.SetPool(pool_);
  }

  absl::StatusOr<std::string> ReadText(const InputTask& task, size_t input_index) const override {
    proto::TaskInput input;
    FF_RETURN_IF_ERROR(ParseTaskPayload(task.payload.JoinParts(), input));
    return ReadTaskText(input.reads(static_cast<int>(input_index)), storage_.GetAccess(),
                        open_lane_);
  }

  absl::StatusOr<InputTask> CutTask(const std::stop_token& stop_token) override {
    FF_RETURN_IF_ERROR(PeekTask(0, stop_token).status());
    InputTask task = std::move(pending_tasks_.front());
    pending_tasks_.pop_front();
    return task;
  }

  absl::StatusOr<const InputTask*> PeekTask(size_t skipped_count,
                                            const std::stop_token& stop_token) override {
    stop_token_ = stop_token;
    if (schedulers_.empty()) StartSchedulers();
    while (pending_tasks_.size() <= skipped_count) {
      FF_RETURN_IF_ERROR(status_);
      absl::StatusOr<InputTask> task = ScanTask();
      status_ = task.status();
      if (task.ok()) pending_tasks_.push_back(*std::move(task));
    }
    return &pending_tasks_[skipped_count];
  }

 private:
  struct PayloadOwner {
    std::string bytes;
    std::vector<std::shared_ptr<const void>> spool_files;
  };

  void StartSchedulers() {
    proto::ScanRequest globs;
    for (const std::string& glob : options_.name_globs) globs.add_name_globs(glob);
    for (const std::string& glob : options_.header_globs) globs.add_header_globs(glob);
    for (const LaneFiles& lanes : lanes_by_input_) {
      schedulers_.emplace_back(lanes, storage_, options_.scan_sizes, globs, pool_);
    }
  }

  absl::StatusOr<InputTask> ScanTask() {
    InputTask task{.first_record_index = record_index_};
    CutSelector selector(task_index_++, options_.batch_base_count);
    FF_ASSIGN_OR_RETURN(const bool has_first_record, cursors_[0]->FindRecord());
    if (has_first_record) {
      task.first_name_matches = cursors_[0]->GetRecord().glob_matches & ~kHeaderGlobBit;
    }
    FF_RETURN_IF_ERROR(ScanUntilCut(selector, task));
    FF_ASSIGN_OR_RETURN(const bool has_record, cursors_[0]->FindRecord());
    if (cursors_.size() > 1) FF_RETURN_IF_ERROR(FindMate(has_record));

    proto::TaskInput input;
    const auto owner = std::make_shared<PayloadOwner>();
    for (const auto& cursor : cursors_) {
      RecordCursor::Records records = cursor->CutRecords();
      if (input.reads().empty()) task.lane_ranges = std::move(records.lane_ranges);
      if (options_.adds_blank_lines && has_record && cursor->IsFasta()) {
        records.reads.set_literal_text("\n");
      }
      *input.add_reads() = std::move(records.reads);
      std::ranges::unique_copy(records.spool_files, std::back_inserter(owner->spool_files));
    }
    task.record_count = record_index_ - task.first_record_index;
    task.base_count = selector.GetBaseCount();
    task.is_last = !has_record;
    task.progress_fraction = task.is_last ? 1 : cursors_[0]->GetProgressFraction();
    owner->bytes = input.SerializeAsString();
    task.payload.AppendPart({owner->bytes, owner});
    return task;
  }

  absl::Status ScanUntilCut(CutSelector& selector, InputTask& task) {
    RecordCursor& first_cursor = *cursors_.front();
    for (;; ++record_index_) {
      const bool needs_checks = NeedsChecks(first_cursor) || NeedsChecks(*cursors_.back());
      if (needs_checks) {
        if (has_mate_lanes_ || options_.requires_read_names) FF_RETURN_IF_ERROR(CheckNextNames());
        FF_ASSIGN_OR_RETURN(const bool has_record, first_cursor.FindRecord());
        if (!has_record || (options_.cuts_at_lane_ends && first_cursor.HasRecordsOfEarlierLane())) {
          return absl::OkStatus();
        }
      }
      if (selector.HasReachedTarget() &&
          selector.ShouldCutBefore(record_index_, first_cursor.GetRecord().repeats_name)) {
        return absl::OkStatus();
      }
      if (needs_checks) FF_RETURN_IF_ERROR(CheckRecordBodies());
      for (const auto& cursor : cursors_) {
        // kraken2 and hisat2 drop a FASTA record without bases at the end of their input.
        selector.AddRead(cursor->GetRecord().size,
                         cursor->IsFasta() || options_.keeps_read_after_empty_read);
        task.has_matching_header |= (cursor->GetRecord().glob_matches & kHeaderGlobBit) != 0;
        cursor->SkipRecord();
      }
      selector.FinishRecords();
    }
  }

  static bool NeedsChecks(const RecordCursor& cursor) {
    return !cursor.IsInsideRange() || cursor.GetRecord().HasEmptyHeader();
  }

  absl::Status CheckNextNames() {
    bool starts_lane = false;
    for (const auto& cursor : cursors_) {
      FF_ASSIGN_OR_RETURN(const bool has_record, cursor->FindRecord());
      if (!has_record) return absl::OkStatus();
      if (options_.requires_read_names && task_index_ > 1 && cursor->GetRecord().HasEmptyHeader()) {
        return cursor->MakeRecordError(
            "the read has no name, so the program's output for it would depend on the cuts; give "
            "every read a name");
      }
      starts_lane |= cursor->IsAtLaneStart();
    }
    if (!has_mate_lanes_ || !starts_lane) return absl::OkStatus();
    FF_ASSIGN_OR_RETURN(const std::string name, cursors_[0]->ReadTemplateName());
    FF_ASSIGN_OR_RETURN(const std::string mate_name, cursors_[1]->ReadTemplateName());
    if (mate_name_check_.AddPair(name, mate_name)) return absl::OkStatus();
    return cursors_[1]->MakeRecordError(
        absl::StrFormat("the read %s would be the mate of %s; list the lanes of both --input "
                        "options in the same order",
                        absl::CHexEscape(mate_name), absl::CHexEscape(name)));
  }

  absl::Status CheckRecordBodies() {
    FF_RETURN_IF_ERROR(cursors_[0]->CheckRecordBody());
    if (cursors_.size() == 1) return absl::OkStatus();
    FF_RETURN_IF_ERROR(FindMate(/*is_expected=*/true));
    return cursors_[1]->CheckRecordBody();
  }

  // `is_expected` tells whether the first input has record record_index_.
  absl::Status FindMate(bool is_expected) {
    FF_ASSIGN_OR_RETURN(const bool has_mate, cursors_[1]->FindRecord());
    if (has_mate == is_expected) return absl::OkStatus();
    return absl::DataLossError(
        absl::StrFormat("%s: record %d: the mate is missing, because %s ends after %d records",
                        JoinPaths(has_mate ? 1 : 0), record_index_ + 1, JoinPaths(has_mate ? 0 : 1),
                        record_index_));
  }

  std::string JoinPaths(size_t input_index) const {
    return absl::StrJoin(lanes_by_input_[input_index], ",",
                         [](std::string* text, const auto& lane) { *text += lane->GetPath(); });
  }

  const std::vector<LaneFiles> lanes_by_input_;
  JobStorage& storage_;
  const LaneOpener open_lane_;
  const CutOptions options_;
  ScanPool pool_;
  std::deque<ScanScheduler> schedulers_;
  std::vector<std::unique_ptr<RecordCursor>> cursors_;
  std::stop_token stop_token_;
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

std::unique_ptr<TaskCutter> TaskCutter::Create(std::vector<LaneFiles> lanes_by_input,
                                               JobStorage& storage, LaneOpener open_lane,
                                               CutOptions options) {
  FF_CHECK(lanes_by_input.size() == 1 || lanes_by_input.size() == 2);
  return std::make_unique<LockstepCutter>(std::move(lanes_by_input), storage, std::move(open_lane),
                                          std::move(options));
}

}  // namespace flockfork
