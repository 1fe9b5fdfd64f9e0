#include "job_output/output_controller.h"

#include "job_output/stored_bytes.h"

namespace flockfork {
namespace {

// The tasks whose outputs are not written can cost this multiple of the running ones.
constexpr uint64_t kUnwrittenCostFactor = 4;
constexpr size_t kRepeatedTasksPerClone = 64;
constexpr size_t kWritesPerClone = 4;
// Ahead of an output that one process writes.
constexpr size_t kUnwrittenRangesPerHost = 3;
// They decompress more than a pipe accepts.
constexpr size_t kMaxLoadCount = 6;
constexpr uint64_t kMaxLoadBytes = uint64_t{256} << 20;
constexpr uint64_t kMaxRetainedInlineBytes = uint64_t{64} << 20;
// After these, one process writes the outputs of a program that never repeats its bytes.
constexpr uint64_t kMaxRestartsWithParts = 1;
constexpr int kMaxLostUploadCount = 3;

uint64_t CountStoredBytes(const proto::TaskSummary& summary) {
  return CountChunkBytes(summary.output()) + CountChunkBytes(summary.details());
}

SharedSummary CopyRuns(const proto::TaskSummary& summary, bool keeps_details) {
  const auto copy = std::make_shared<proto::TaskSummary>();
  copy->set_host(summary.host());
  if (keeps_details) *copy->mutable_details() = summary.details();
  if (!summary.runs().runs().empty() || copy->details().has_file()) {
    *copy->mutable_file() = summary.file();
  }
  *copy->mutable_runs() = summary.runs();
  *copy->mutable_signatures() = summary.signatures();
  *copy->mutable_duplicate_counts() = summary.duplicate_counts();
  return copy;
}

}  // namespace

OutputController::OutputController(const OutputOptions& options, OutputIo& io)
    : options_(options), io_(io) {
  ResetParts();
}

bool OutputController::CanAddTask() const {
  return running_cost_ < options_.max_running_cost &&
         unwritten_charge_.cost < kUnwrittenCostFactor * options_.max_running_cost &&
         unwritten_charge_.stored_bytes < options_.max_unwritten_bytes;
}

void OutputController::AddTask(uint64_t cost, bool is_last) {
  if (!error_.ok()) return;
  has_last_task_ = is_last;
  outputs_.emplace_back();
  charges_.push_back({cost});
  running_cost_ += cost;
  unwritten_charge_.cost += cost;
  StartAlignTask(GetTaskCount() - 1);
}

SummaryCallback OutputController::StartProbe() {
  return [this, start_time = losses_.GetTime()](const SharedSummary& report) {
    HandleFailure(*report, start_time);
    StartOperations();
  };
}

SortProgress OutputController::GetSortProgress() const {
  SortProgress progress{
      .lost_task_count = running_repeat_count_,
      .recomputed_task_count = recomputed_task_count_,
      .range_count = outputs_.size() - GetTaskCount(),
      .written_range_count = appended_count_ - std::min(appended_count_, GetTaskCount())};
  if (!duplicates_.has_value()) return progress;
  const std::deque<Producer>& decisions = duplicates_->GetDecisions();
  progress.decision_count = decisions.size();
  // A lost decision stays lost if no merge needs it.
  const bool needs_decisions =
      !is_complete_ && missing_indexes_.lower_bound(GetTaskCount()) != missing_indexes_.end();
  progress.finished_decision_count =
      needs_decisions ? std::ranges::count(decisions, Producer::kAvailable, &Producer::state)
                      : decisions.size();
  return progress;
}

std::vector<const proto::DuplicateCounts*> OutputController::ListDuplicateCounts() const {
  std::vector<const proto::DuplicateCounts*> counts;
  if (!duplicates_.has_value()) return counts;
  for (const std::deque<Producer>* const tasks : {&outputs_, &duplicates_->GetDecisions()}) {
    for (const Producer& task : *tasks) counts.push_back(&task.summary->duplicate_counts());
  }
  return counts;
}

void OutputController::StartOperations() {
  if (is_complete_ || !error_.ok()) return;
  ReleaseWrittenOutputs();
  if (options_.is_sorted && !shuffle_ && has_last_task_ && written_count_ == GetTaskCount()) {
    StartShuffle();
  }
  StartMissingTasks();
  if (!is_destination_busy_) restart_cause_.has_value() ? StartRestart() : StartAppend();
  StartLoads();
  StartWrites();
  StartFileReload();
  if (has_last_task_ && appended_count_ == outputs_.size() && !is_destination_busy_ &&
      !reload_index_.has_value()) {
    FinishOutput();
  }
}

void OutputController::StartShuffle() {
  const ShuffleContext context{io_, losses_,
                               std::bind_front(&OutputController::HandleFailure, this),
                               std::bind_front(&OutputController::StartOperations, this)};
  const RunGetter get_runs = &proto::TaskSummary::runs;
  shuffle_.emplace(outputs_, get_runs, SplitRuns(outputs_, get_runs, /*can_split_key=*/true),
                   context);
  if (options_.optical_distance.has_value()) {
    duplicates_.emplace(outputs_, shuffle_->GetSplitters(), *options_.optical_distance, context);
  }
  outputs_.resize(GetTaskCount() + shuffle_->GetRangeCount());
  FindMissingOutputs();
}

void OutputController::StartAlignTask(size_t index) {
  const bool is_repeat = outputs_[index].summary != nullptr;
  outputs_[index].state = Producer::kRunning;
  if (is_repeat) ++running_repeat_count_;
  io_.RunAlignTask(index, is_repeat, [this, index, is_repeat](SharedSummary summary) {
    if (is_repeat) --running_repeat_count_;
    if (summary->has_failure()) return StartAlignTask(index);
    if (is_repeat) {
      ++recomputed_task_count_;
    } else {
      running_cost_ -= charges_[index].cost;
      charges_[index].stored_bytes = CountStoredBytes(*summary);
      unwritten_charge_.stored_bytes += charges_[index].stored_bytes;
    }
    HandleResult(index, std::move(summary));
    StartOperations();
  });
}

void OutputController::StartMissingTasks() {
  // The limit matters only after a restart, which can need all tasks again.
  const size_t end_index =
      std::min(GetTaskCount(), appended_count_ + kRepeatedTasksPerClone * options_.clone_count);
  while (!missing_indexes_.empty() && *missing_indexes_.begin() < end_index) {
    StartAlignTask(missing_indexes_.extract(missing_indexes_.begin()).value());
  }
  if (!shuffle_.has_value() || missing_indexes_.empty()) return;
  const bool has_duplicate_lists = !duplicates_.has_value() || duplicates_->PrepareLists();
  if (!shuffle_->PrepareTables() || !has_duplicate_lists) return;
  const size_t host_count = shuffle_->GetHostCount();
  const size_t range_end_index =
      parts_.has_value() ? SIZE_MAX : written_count_ + kUnwrittenRangesPerHost * host_count;
  while (!missing_indexes_.empty() && *missing_indexes_.begin() < range_end_index &&
         running_merge_count_ < shuffle_->GetMaxMergeCount()) {
    StartMergeTask(missing_indexes_.extract(missing_indexes_.begin()).value());
  }
}

void OutputController::StartMergeTask(size_t index) {
  outputs_[index].state = Producer::kRunning;
  ++running_merge_count_;
  const auto on_finish = [this, index, version = record_version_,
                          start_time = losses_.GetTime()](SharedSummary summary) {
    --running_merge_count_;
    outputs_[index].state = Producer::kMissing;
    if (summary->has_failure()) {
      HandleFailure(*summary, start_time);
    } else if (version != record_version_) {
      FindMissingOutputs();
    } else {
      HandleResult(index, std::move(summary));
    }
    StartOperations();
  };
  const size_t range_index = index - GetTaskCount();
  proto::MergeRequest request = shuffle_->DescribeRange(range_index);
  if (duplicates_.has_value()) duplicates_->AddLists(request);
  io_.RunMergeTask(std::move(request), shuffle_->ComputeContentKey(range_index), on_finish);
}

void OutputController::StartLoads() {
  uint64_t total_bytes = 0;
  const size_t end_index = std::min(outputs_.size(), appended_count_ + kMaxLoadCount);
  for (size_t index = appended_count_; index < end_index; ++index) {
    const SharedSummary& summary = outputs_[index].summary;
    if (outputs_[index].state != Producer::kAvailable) continue;
    const bool has_bytes = !IsWrittenInParts(index);
    total_bytes +=
        summary->details().size_bytes() + (has_bytes ? summary->output().size_bytes() : 0);
    if (total_bytes > kMaxLoadBytes && (index > appended_count_ || is_destination_busy_)) return;
    if (loads_.contains(index)) continue;
    const auto load = loads_[index] = std::make_shared<std::optional<LoadedOutput>>();
    const auto on_finish = [this, weak_load = std::weak_ptr(load),
                            start_time = losses_.GetTime()](LoadedOutput output) {
      if (output.summary->has_failure()) {
        if (!weak_load.expired()) loads_.erase(output.index);
        HandleFailure(*output.summary, start_time);
      } else if (!weak_load.expired()) {
        *weak_load.lock() = std::move(output);
      }
      StartOperations();
    };
    io_.LoadOutput({.index = index, .summary = summary, .has_bytes = has_bytes}, on_finish);
  }
}

void OutputController::StartAppend() {
  const auto load = loads_.find(appended_count_);
  if (load == loads_.end() || !load->second->has_value()) return;
  is_destination_busy_ = true;
  const auto on_finish = [this, index = appended_count_++,
                          restart_count = restart_count_](const std::string& literal) {
    is_destination_busy_ = false;
    if (restart_count == restart_count_ && IsWrittenInParts(index)) {
      parts_->AppendOutput(index, literal);
    }
    StartOperations();
  };
  io_.AppendOutput(std::move(**loads_.extract(load).mapped()), on_finish);
}

void OutputController::StartFileReload() {
  if (!shuffle_.has_value() || !reload_index_.has_value() || is_reloading_ ||
      outputs_[*reload_index_].state != Producer::kAvailable) {
    return;
  }
  is_reloading_ = true;
  const auto on_finish = [this, index = *reload_index_, reload_count = reload_count_,
                          start_time = losses_.GetTime()](const SharedSummary& report) {
    is_reloading_ = false;
    if (report->has_failure()) {
      HandleFailure(*report, start_time);
    } else if (reload_count == reload_count_) {
      reload_index_ = index + 1 < GetTaskCount() ? std::optional(index + 1) : std::nullopt;
    }
    StartOperations();
  };
  io_.ReloadTaskFiles(*reload_index_, outputs_[*reload_index_].summary, on_finish);
}

void OutputController::StartWrites() {
  while (auto write = parts_.has_value() ? parts_->StartWrite() : std::nullopt) {
    const auto on_finish = [this, part_index = write->request.part_index(),
                            restart_count = restart_count_,
                            start_time = losses_.GetTime()](const SharedSummary& summary) {
      if (restart_count != restart_count_) return;
      if (summary->failure().is_upload_lost()) return ReplaceUpload(summary->failure());
      // This process reaches every host that has a worker.
      const bool prefers_local = !summary->failure().separated_hosts().empty();
      StopOutput(parts_->FinishWrite(part_index, *summary, prefers_local));
      if (summary->has_failure()) HandleFailure(*summary, start_time);
      StartOperations();
    };
    io_.WritePart(std::move(write->request), write->is_local, on_finish);
  }
}

void OutputController::StartRestart() {
  is_destination_busy_ = true;
  io_.RestartOutput(*std::exchange(restart_cause_, std::nullopt), [this] {
    is_destination_busy_ = false;
    StartOperations();
  });
}

void OutputController::FinishOutput() {
  const std::optional<proto::WriteRequest> tail = parts_ ? parts_->DescribeTail() : std::nullopt;
  if (parts_.has_value() && !tail.has_value()) return;
  uint64_t run_checksum = 0;
  uint64_t range_checksum = 0;
  for (const Producer& output : outputs_) {
    run_checksum += output.summary->runs().checksum();
    range_checksum += output.summary->range_checksum();
  }
  if (range_checksum != run_checksum) {
    return StopOutput(absl::DataLossError(absl::StrFormat(
        "the sorted records have the checksum %016x, but those that the program wrote have %016x; "
        "check the disks and the memory of the clones' hosts",
        range_checksum, run_checksum)));
  }
  is_complete_ = !tail.has_value();
  if (is_complete_) return;
  is_destination_busy_ = true;
  const auto on_finish = [this, start_time = losses_.GetTime()](const SharedSummary& summary) {
    is_destination_busy_ = false;
    if (summary->failure().is_upload_lost()) return ReplaceUpload(summary->failure());
    is_complete_ =
        !summary->has_failure() && !restart_cause_.has_value() && !reload_index_.has_value();
    if (summary->has_failure()) HandleFailure(*summary, start_time);
    StartOperations();
  };
  io_.AppendTail(parts_->GetReceipts(), *tail, on_finish);
}

void OutputController::HandleResult(size_t index, SharedSummary summary) {
  if (is_complete_) return;
  const SharedSummary previous = outputs_[index].summary;
  const bool has_other_records =
      previous != nullptr && ComputeTaskChecksum(*previous) != ComputeTaskChecksum(*summary);
  const bool has_other_bytes = IsWrittenInParts(index) && index >= written_count_ &&
                               index < appended_count_ &&
                               !HaveEqualDigests(previous->output(), summary->output());
  losses_.RecordResult(outputs_[index], std::move(summary));
  loads_.erase(index);
  if (has_other_records && shuffle_.has_value()) DiscardRanges(index);
  if (has_other_bytes) DiscardWrittenBytes(index);
  if (options_.has_task_files && HasRuns(index) && index < appended_count_ &&
      (has_other_records || !options_.has_piped_task_files)) {
    reload_index_ = 0;
    ++reload_count_;
    FindMissingOutputs();
  }
}

void OutputController::HandleFailure(const proto::TaskSummary& report, uint64_t start_time) {
  const Loss loss = losses_.RecordFailure(report, start_time);
  if (shuffle_.has_value()) shuffle_->ApplyLoss(loss);
  if (duplicates_.has_value()) duplicates_->ApplyLoss(loss);
  for (Producer& output : outputs_) {
    if (loss.Affects(output)) output.state = Producer::kMissing;
  }
  FindMissingOutputs();
}

// A read that has moved across the bound of a merged range would be lost or duplicated.
void OutputController::DiscardRanges(size_t changed_index) {
  ++record_version_;
  if (duplicates_.has_value()) duplicates_->DiscardDecisions();
  loads_.clear();
  for (size_t index = GetTaskCount(); index < outputs_.size(); ++index) RemoveOutput(index);
  if (appended_count_ > GetTaskCount()) DiscardWrittenBytes(changed_index);
  FindMissingOutputs();
}

void OutputController::DiscardWrittenBytes(size_t changed_index) {
  restart_cause_ = changed_index;
  if (++restart_count_ > kMaxRestartsWithParts && !options_.is_sorted) options_.part_limits.reset();
  appended_count_ = written_count_ = options_.is_sorted ? GetTaskCount() : 0;
  retained_bytes_ = retained_inline_bytes_ = 0;
  loads_.clear();
  ResetParts();
  FindMissingOutputs();
}

void OutputController::ReplaceUpload(const proto::TaskSummary::Failure& failure) {
  if (++lost_upload_count_ > kMaxLostUploadCount) {
    return StopOutput(absl::FailedPreconditionError(failure.message()));
  }
  DiscardWrittenBytes(/*changed_index=*/0);
  StartOperations();
}

void OutputController::FindMissingOutputs() {
  missing_indexes_.clear();
  const auto add_missing = [this](size_t begin_index, size_t end_index) {
    for (size_t index = begin_index; index < end_index; ++index) {
      if (outputs_[index].state == Producer::kMissing) missing_indexes_.insert(index);
    }
  };
  add_missing(written_count_, outputs_.size());
  const bool needs_runs = !shuffle_.has_value() || !missing_indexes_.empty() ||
                          running_merge_count_ > 0 || reload_index_.has_value();
  if (options_.is_sorted && needs_runs) add_missing(0, GetTaskCount());
}

void OutputController::ReleaseWrittenOutputs() {
  size_t end_index = appended_count_ - (is_destination_busy_ && appended_count_ > 0 ? 1 : 0);
  if (parts_.has_value()) end_index = std::min(end_index, parts_->FindOutputOfUnwrittenPart());
  // The tail waits for further outputs, so it must not hold back their tasks.
  for (; discharged_count_ < std::min(end_index, GetTaskCount()); ++discharged_count_) {
    unwritten_charge_.cost -= charges_[discharged_count_].cost;
    unwritten_charge_.stored_bytes -= charges_[discharged_count_].stored_bytes;
    if (IsWrittenInParts(discharged_count_)) io_.ReleaseSpooledInput(discharged_count_);
  }
  if (parts_.has_value()) end_index = std::min(end_index, parts_->FindOutputOfTail());
  for (; written_count_ < end_index; ++written_count_) {
    const size_t index = written_count_;
    if (HasRuns(index)) {
      outputs_[index].summary = CopyRuns(*outputs_[index].summary, options_.has_task_files);
      continue;
    }
    missing_indexes_.erase(index);
    const proto::TaskSummary& summary = *outputs_[index].summary;
    retained_bytes_ += CountStoredBytes(summary);
    retained_inline_bytes_ += summary.ByteSizeLong();
    if (retained_bytes_ > options_.max_retained_bytes ||
        retained_inline_bytes_ > kMaxRetainedInlineBytes)
      RemoveOutput(index);
    if (!options_.is_sorted && !parts_.has_value()) io_.ReleaseInput(index);
  }
}

void OutputController::RemoveOutput(size_t index) {
  Producer& output = outputs_[index];
  if (output.state != Producer::kAvailable) return;
  if (output.summary->has_file()) io_.RemoveFile(output.summary->file());
  const auto remainder = std::make_shared<proto::TaskSummary>();
  remainder->set_range_checksum(output.summary->range_checksum());
  if (duplicates_.has_value()) {
    *remainder->mutable_duplicate_counts() = output.summary->duplicate_counts();
  }
  output = {Producer::kMissing, remainder};
}

void OutputController::ResetParts() {
  parts_.reset();
  if (!options_.part_limits.has_value()) return;
  parts_.emplace(outputs_, *options_.part_limits, kWritesPerClone * options_.clone_count);
}

}  // namespace flockfork
