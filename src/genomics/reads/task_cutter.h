#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "genomics/reads/scan_scheduler.h"
#include "genomics/reads/segment_reader.h"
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
  // The first is for the first record's name, the second for any header. See record_summary.h.
  uint64_t first_name_matches = 0;
  bool has_matching_header = false;
  std::vector<LaneRange> lane_ranges;
  // The approximate share of the input up to the task's end. Unknown for a stream, until is_last.
  std::optional<double> progress_fraction;
  bool is_last = false;
  TaskPayload payload;  // Its owners also keep the job files that it names.
};

// Returns text such as "records 1 to 64 of r1.fq.gz".
std::string DescribeRecords(std::span<const LaneRange> lane_ranges);

struct CutOptions {
  // Makes tasks end only where the batches of `bwa mem -K batch_base_count` end, unless it is 0.
  uint64_t batch_base_count = 0;
  // Makes a task also end with each lane of the first input.
  bool cuts_at_lane_ends = false;
  // Makes each FASTA task but the last end with a blank line, for a program that reads the last
  // line of its input twice.
  bool adds_blank_lines = false;
  // Applies FASTA's rule to FASTQ: no task ends with a read without bases. hisat2 copies the read
  // that follows one to the files of --un and --al in another form than a first read.
  bool keeps_read_after_empty_read = false;
  // Refuses a read without a name, for a program that names it by its index in the task.
  bool requires_read_names = false;
  std::vector<std::string> name_globs;
  std::vector<std::string> header_globs;
  ScanSizes scan_sizes;
};

// Cuts one input or two mates into tasks, with bounded memory. The cuts depend only on the records
// and on the options. Not thread-safe.
class TaskCutter {
 public:
  // `lanes_by_input` is from OpenInputLanes. Reading starts with the first task.
  static std::unique_ptr<TaskCutter> Create(std::vector<LaneFiles> lanes_by_input,
                                            JobStorage& storage, LaneOpener open_lane,
                                            CutOptions options);
  virtual ~TaskCutter() = default;

  virtual size_t GetInputCount() const = 0;

  // Until this call, only this process scans.
  virtual void SetScanPool(ScanPool pool) = 0;

  // Reads the normalized text of `task` in one input, as a worker does.
  virtual absl::StatusOr<std::string> ReadText(const InputTask& task, size_t input_index) const = 0;

  // Returns the next task. Must not be called after a task with is_last. An input without records
  // has one empty task. A stop request makes the call fail with kCancelled; all errors are final.
  virtual absl::StatusOr<InputTask> CutTask(const std::stop_token& stop_token) = 0;

  // Returns the task that CutTask will return after `skipped_count` others. The pointer is valid
  // until that call.
  virtual absl::StatusOr<const InputTask*> PeekTask(size_t skipped_count,
                                                    const std::stop_token& stop_token) = 0;
};

}  // namespace flockfork
