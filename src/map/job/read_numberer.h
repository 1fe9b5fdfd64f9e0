#pragma once

#include "genomics/reads/task_cutter.h"
#include "map/job/job_queue.h"

namespace flockfork {

// Gives each task of bwa mem the ordinal number of its first read. See journal/bwa-read-numbers.md.
class ReadNumberer {
 public:
  // Returns a numberer once a sample has shown that it works for this build of the program.
  // Otherwise, unless the input has one task, it fails if `is_required`, and else warns.
  static absl::StatusOr<std::optional<ReadNumberer>> Create(const CutOptions& options,
                                                            TaskCutter& cutter, JobQueue& queue,
                                                            bool is_required);

  void NumberReads(InputTask& task) const;

 private:
  ReadNumberer(const CutOptions& options, size_t input_count)
      : batch_base_count_(options.batch_base_count),
        restarts_at_lanes_(options.cuts_at_lane_ends),
        input_count_(input_count) {}

  void AddNumbering(uint64_t first_read_ordinal, uint64_t read_count, uint64_t new_batch_base_count,
                    TaskPayload& payload) const;
  // Returns Aborted if the numbering has not worked.
  absl::Status CheckSample(std::vector<std::string> texts, JobQueue& queue) const;

  uint64_t batch_base_count_;
  bool restarts_at_lanes_;
  size_t input_count_;
};

}  // namespace flockfork
