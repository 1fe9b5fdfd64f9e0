#pragma once

#include <deque>
#include <set>

#include "genomics/alignments/output_encoding.h"
#include "genomics/reads/payload_spool.h"
#include "genomics/sort/index_file.h"
#include "genomics/sort/partition_detector.h"
#include "genomics/sort/range_planner.h"
#include "map/job/job_state.h"
#include "map/job/ordered_tasks.h"

namespace flockfork {

// The command's part of --sort. Alignment tasks leave sorted runs on their hosts, and range tasks
// merge them. See journal/sorted-output.md.
class SortJob {
 public:
  SortJob(JobQueue& queue, JobState& state, OutputEncoding& encoding, OutputFile& output,
          std::string output_path)
      : queue_(queue),
        state_(state),
        encoding_(encoding),
        output_(output),
        index_(std::move(output_path)) {}

  // These take the alignment tasks in their order, and can run concurrently with each other. An
  // input has no encoding request yet, and is retained before it is submitted.
  absl::Status RetainInput(const InputTask& task);
  absl::Status AddTaskOutput(std::string_view output);

  // Writes the header, the records and the index, and closes the queue. Call it after the last
  // AddTaskOutput. If `is_nondeterministic`, a stream receives nothing until all ranges are merged.
  absl::Status WriteSortedOutput(bool is_nondeterministic);

  IndexFile& GetIndex() { return index_; }

 private:
  struct RetainedInput {
    InputTask task;  // Without its payload.
    StoredPayload payload;
  };
  using PayloadFactory = absl::StatusOr<TaskPayload> (SortJob::*)(size_t index) const;
  using OutputHandler = absl::Status (SortJob::*)(size_t index, const ReceivedTask& task);

  absl::Status RunTasks(std::span<const size_t> indexes, size_t window_task_count,
                        PayloadFactory create_payload, OutputHandler handle_output);
  absl::Status AppendHeader(std::string_view blocks);
  absl::Status StartOutput();
  absl::Status MergeRanges();
  absl::StatusOr<TaskPayload> CreateRangePayload(size_t range_index) const;
  absl::Status HandleRangeOutput(size_t range_index, const ReceivedTask& task);
  absl::Status WriteRange(const proto::RangeSummary& summary, std::string_view blocks);
  absl::Status RecomputeLostRuns();
  absl::StatusOr<TaskPayload> LoadInput(size_t task_index) const;
  absl::Status ReplaceRuns(size_t task_index, const ReceivedTask& task);
  // The result is valid until the next call.
  absl::StatusOr<std::string_view> ReadText(const ReceivedTask& task);
  size_t CountHolders() const;
  size_t GetRangeCount() const { return splitters_.size() - 1; }

  JobQueue& queue_;
  JobState& state_;
  OutputEncoding& encoding_;
  OutputFile& output_;
  IndexFile index_;
  PayloadSpool spool_;
  std::string text_buffer_;
  std::string header_;  // BGZF blocks.
  // These three have an element for each alignment task.
  std::deque<RetainedInput> inputs_;
  std::deque<proto::RunSummary> summaries_;
  std::vector<uint32_t> clone_ids_;
  std::vector<Splitter> splitters_;
  size_t written_range_count_ = 0;
  uint64_t written_checksum_ = 0;  // The sum over the written ranges.
  std::set<uint64_t> lost_file_ids_;
  PartitionDetector partition_detector_;
  uint64_t round_index_ = 0;
  int recovery_count_ = 0;  // Since the last range was written.
};

}  // namespace flockfork
