#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "genomics/lanes/lane_file.h"
#include "genomics/reads/task_payload.h"

namespace flockfork {

// Consecutive records of one lane of the first input.
struct LaneRange {
  size_t lane_index = 0;
  std::string path;
  uint64_t first_record_index = 0;  // In the lane.
  uint64_t record_count = 0;
};

struct InputTask {
  uint64_t first_record_index = 0;  // Over all lanes.
  uint64_t record_count = 0;        // In each input.
  uint64_t base_count = 0;          // In all inputs.
  std::string first_read_name;
  std::vector<LaneRange> lane_ranges;
  // The approximate share of the input up to the task's end. Unknown for a stream, until is_last.
  std::optional<double> progress_fraction;
  bool is_last = false;
  TaskPayload payload;
};

// Returns text such as "records 1 to 64 of r1.fq.gz".
std::string DescribeRecords(std::span<const LaneRange> lane_ranges);

// Cuts one input or two mates into tasks, in one pass and with bounded memory. The cuts depend only
// on the records and on the batch size. Not thread-safe.
class TaskCutter {
 public:
  // Can replace the lanes of each input before they are read.
  using LaneConverter = std::function<absl::Status(std::vector<LaneFiles>&)>;

  // Opens the lanes of each `--input` value and starts to read ahead. Waits for no writer.
  static absl::StatusOr<std::unique_ptr<TaskCutter>> Open(
      std::span<const std::string> inputs, const LaneConverter& convert_lanes = nullptr);
  virtual ~TaskCutter() = default;

  virtual size_t GetInputCount() const = 0;

  // Makes tasks end only where the batches of `bwa mem -K base_count` end. 0 means no batches. Call
  // it before the first CutTask or PeekTask.
  virtual void SetBatchBaseCount(uint64_t base_count) = 0;

  // Makes a task also end with each lane of the first input. Call it before the first task too.
  virtual void EnableCutsAtLaneEnds() = 0;

  // Makes each FASTA task but the last end with a blank line, for a program that reads the last
  // line of its input twice. Call it before the first task too.
  virtual void EnableBlankLinesAtFastaCuts() = 0;

  // Refuses a read without a name, for a program that names it by its index in the task. Call it
  // before the first task too.
  virtual void RequireReadNames() = 0;

  // Returns the next task. Must not be called after a task with is_last. An input without records
  // has one empty task. A stop request makes the call fail with kCancelled; all errors are final.
  virtual absl::StatusOr<InputTask> CutTask(const std::stop_token& stop_token) = 0;

  // Returns the task that CutTask will return after `skipped_count` others. The pointer is valid
  // until that call.
  virtual absl::StatusOr<const InputTask*> PeekTask(size_t skipped_count,
                                                    const std::stop_token& stop_token) = 0;
};

}  // namespace flockfork
