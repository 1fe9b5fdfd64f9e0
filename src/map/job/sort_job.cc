#include "map/job/sort_job.h"

#include <iostream>

#include "protocol/map/message_trailer.h"

namespace flockfork {
namespace {

constexpr uint64_t kFetchTimeoutMs = 3000;  // Doubles with each recovery without progress.
constexpr int kMaxTimeoutDoublingCount = 8;
// One more than a host runs at once. An idle host would repeat the ranges that only wait for the
// submitting host's link. The queue's ordered window bounds their memory.
constexpr size_t kRangesPerHolder = 3;
constexpr size_t kRecomputedTasksPerHolder = 8;

TaskPayload CreatePayload(std::string bytes) {
  const SharedBytes part = ShareString(std::move(bytes));
  return {{part.bytes}, {part.owner}};
}

}  // namespace

absl::Status SortJob::RetainInput(const InputTask& task) {
  FF_ASSIGN_OR_RETURN(StoredPayload payload, spool_.StorePayload(task.payload));
  inputs_.push_back({task, std::move(payload)});
  inputs_.back().task.payload = {};
  return absl::OkStatus();
}

absl::Status SortJob::AddTaskOutput(std::string_view output) {
  FF_ASSIGN_OR_RETURN(summaries_.emplace_back(), TakeTrailer<proto::RunSummary>(output));
  return encoding_.WriteTaskOutput(std::bind_front(&SortJob::AppendHeader, this), output);
}

absl::Status SortJob::AppendHeader(std::string_view blocks) {
  header_ += blocks;
  return absl::OkStatus();
}

absl::Status SortJob::StartOutput() {
  written_range_count_ = 0;
  written_checksum_ = 0;
  FF_RETURN_IF_ERROR(output_.Write(header_));
  return index_.StartIndex(encoding_.MakeSortRequest(EncodingRequest::INDEX), header_);
}

absl::Status SortJob::WriteSortedOutput(bool is_nondeterministic) {
  const bool uses_spool = is_nondeterministic && output_.IsStream();
  if (uses_spool) FF_RETURN_IF_ERROR(output_.StartSpool());
  state_.ReadValue([this](const JobProgress& progress) {
    for (const TaskRecord& task : progress.tasks) clone_ids_.push_back(task.run.clone_id);
  });
  std::vector<Splitter> samples;
  for (size_t index = 0; index < summaries_.size(); ++index) {
    for (const SortKey key : summaries_[index].samples()) samples.push_back({key, index});
  }
  splitters_ = SelectSplitters(std::move(samples));

  FF_RETURN_IF_ERROR(encoding_.FinishHeader(std::bind_front(&SortJob::AppendHeader, this)));
  FF_RETURN_IF_ERROR(StartOutput());
  for (;; ++round_index_) {
    FF_RETURN_IF_ERROR(MergeRanges());
    if (written_range_count_ == GetRangeCount()) break;
    FF_RETURN_IF_ERROR(RecomputeLostRuns());
  }
  uint64_t expected_checksum = 0;
  for (const proto::RunSummary& summary : summaries_) expected_checksum += summary.checksum();
  if (written_checksum_ != expected_checksum) {
    return absl::DataLossError(absl::StrFormat(
        "the sorted records have the checksum %016x, but those that the program wrote have %016x; "
        "check the disks and the memory of the clones' hosts",
        written_checksum_, expected_checksum));
  }
  FF_RETURN_IF_ERROR(queue_.CloseTasks());
  if (uses_spool) FF_RETURN_IF_ERROR(output_.FlushSpool());
  return index_.FinishIndex();
}

// Submits no further task once runs are known to be lost.
absl::Status SortJob::RunTasks(std::span<const size_t> indexes, size_t window_task_count,
                               PayloadFactory create_payload, OutputHandler handle_output) {
  OrderedTasks tasks(queue_);
  for (size_t submitted_count = 0, received_count = 0;; ++received_count) {
    while (lost_file_ids_.empty() &&
           submitted_count < std::min(indexes.size(), received_count + window_task_count)) {
      FF_ASSIGN_OR_RETURN(TaskPayload payload, (this->*create_payload)(indexes[submitted_count++]));
      tasks.SubmitTask({TaskKind::kMerge}, std::move(payload));
    }
    if (received_count == submitted_count) return absl::OkStatus();
    FF_ASSIGN_OR_RETURN(const ReceivedTask task, tasks.ReceiveTask());
    FF_RETURN_IF_ERROR((this->*handle_output)(indexes[received_count], task));
  }
}

absl::Status SortJob::MergeRanges() {
  std::vector<size_t> range_indexes;
  for (size_t index = written_range_count_; index < GetRangeCount(); ++index) {
    range_indexes.push_back(index);
  }
  return RunTasks(range_indexes, kRangesPerHolder * CountHolders(), &SortJob::CreateRangePayload,
                  &SortJob::HandleRangeOutput);
}

absl::StatusOr<TaskPayload> SortJob::CreateRangePayload(size_t range_index) const {
  proto::TaskInput task;
  *task.mutable_encoding() = encoding_.MakeSortRequest(EncodingRequest::MERGE);
  proto::RangeRequest& request = *task.mutable_range();
  request.set_timeout_ms(kFetchTimeoutMs << std::min(recovery_count_, kMaxTimeoutDoublingCount));
  request.set_round_index(round_index_);
  for (size_t task_index = 0; task_index < summaries_.size(); ++task_index) {
    const SortKey begin_key = splitters_[range_index].GetKeyBound(task_index);
    const SortKey end_key = splitters_[range_index + 1].GetKeyBound(task_index);
    if (begin_key == end_key) continue;
    for (const proto::RunSummary::Run& run : summaries_[task_index].runs()) {
      proto::RangeRequest::Slice& slice = *request.add_slices();
      slice.set_clone_id(clone_ids_[task_index]);
      slice.set_run_index(request.slices_size() - 1);
      slice.set_file_id(run.file_id());
      slice.set_offset(run.offset());
      slice.set_block_count(run.block_count());
      slice.set_begin_key(begin_key);
      slice.set_end_key(end_key);
    }
  }
  return CreatePayload(task.SerializeAsString());
}

absl::Status SortJob::HandleRangeOutput(size_t range_index, const ReceivedTask& task) {
  FF_RETURN_IF_ERROR(AddContext(task.failure, "a merge task of --sort failed"));
  FF_ASSIGN_OR_RETURN(std::string_view blocks, ReadText(task));
  FF_ASSIGN_OR_RETURN(auto summary, TakeTrailer<proto::RangeSummary>(blocks));
  lost_file_ids_.insert(summary.lost_file_ids().begin(), summary.lost_file_ids().end());
  for (const uint64_t file_id : summary.lost_file_ids()) {
    if (summary.reporter_file_id() != 0)
      partition_detector_.AddFailure(summary.reporter_file_id(), file_id);
  }
  // A range after a failed one is merged again, since storing it could fill this host's disk.
  if (!lost_file_ids_.empty()) return absl::OkStatus();
  FF_CHECK(range_index == written_range_count_);
  return WriteRange(summary, blocks);
}

absl::Status SortJob::WriteRange(const proto::RangeSummary& summary, std::string_view blocks) {
  const auto write_bytes = [&](std::string_view bytes) -> absl::Status {
    FF_RETURN_IF_ERROR(index_.AddRange(summary, bytes.size()));
    return output_.Write(bytes);
  };
  FF_RETURN_IF_ERROR(encoding_.WriteBlocks(write_bytes, blocks));
  written_checksum_ += summary.checksum();
  ++written_range_count_;
  recovery_count_ = 0;
  state_.UpdateValue([this](JobProgress& progress) {
    progress.sort.range_count = GetRangeCount();
    progress.sort.written_range_count = written_range_count_;
  });
  return absl::OkStatus();
}

absl::Status SortJob::RecomputeLostRuns() {
  if (++recovery_count_ > kMaxTimeoutDoublingCount) {
    std::cerr << absl::StrFormat(
        "flockfork: --sort has lost sorted runs %d times in a row, and computes them again; check "
        "the disks of the clones' hosts and the links between them\n",
        recovery_count_);
  }
  const std::set<uint64_t> excluded_file_ids = partition_detector_.FinishRound();
  encoding_.ExcludeWorkers(excluded_file_ids);
  lost_file_ids_.insert(excluded_file_ids.begin(), excluded_file_ids.end());
  std::vector<size_t> task_indexes;
  for (size_t index = 0; index < summaries_.size(); ++index) {
    const auto& runs = summaries_[index].runs();
    if (!runs.empty() && lost_file_ids_.contains(runs[0].file_id())) task_indexes.push_back(index);
  }
  lost_file_ids_.clear();
  return RunTasks(task_indexes, kRecomputedTasksPerHolder * CountHolders(), &SortJob::LoadInput,
                  &SortJob::ReplaceRuns);
}

absl::StatusOr<TaskPayload> SortJob::LoadInput(size_t task_index) const {
  InputTask task = inputs_[task_index].task;
  absl::StatusOr<std::string> bytes = LoadPayload(inputs_[task_index].payload);
  FF_RETURN_IF_ERROR(
      AddContext(bytes.status(), "cannot read " + DescribeRecords(task.lane_ranges) + " again"));
  task.payload = CreatePayload(*std::move(bytes));
  encoding_.AddRequest(task);
  return std::move(task.payload);
}

absl::Status SortJob::ReplaceRuns(size_t task_index, const ReceivedTask& task) {
  const std::string records = DescribeRecords(inputs_[task_index].task.lane_ranges);
  FF_RETURN_IF_ERROR(AddContext(task.failure, "the task for " + records + " failed"));
  FF_ASSIGN_OR_RETURN(std::string_view output, ReadText(task));
  FF_ASSIGN_OR_RETURN(auto summary, TakeTrailer<proto::RunSummary>(output));
  const auto discard_header = [](std::string_view) { return absl::OkStatus(); };
  FF_RETURN_IF_ERROR(encoding_.WriteTaskOutput(discard_header, output));
  // A read that has moved across the bound of a written range would be lost or duplicated.
  if (written_range_count_ > 0 && summary.checksum() != summaries_[task_index].checksum()) {
    if (!output_.CanTruncate()) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "a host was lost while the sorted output was being written to a stream, and the program "
          "aligned %s differently when it ran again; make --output a regular file",
          records));
    }
    FF_RETURN_IF_ERROR(output_.TruncateFile());
    FF_RETURN_IF_ERROR(StartOutput());
  }
  summaries_[task_index] = std::move(summary);
  clone_ids_[task_index] = task.run.clone_id;
  state_.UpdateValue([](JobProgress& progress) { ++progress.sort.recomputed_task_count; });
  return absl::OkStatus();
}

absl::StatusOr<std::string_view> SortJob::ReadText(const ReceivedTask& task) {
  FF_ASSIGN_OR_RETURN(const TaskOutput output, ParseTaskOutput(task.output));
  text_buffer_.resize(output.text_bytes);
  FF_RETURN_IF_ERROR(DecompressText(output, text_buffer_));
  return text_buffer_;
}

size_t SortJob::CountHolders() const {
  return std::set(clone_ids_.begin(), clone_ids_.end()).size();
}

}  // namespace flockfork
