#pragma once

#include <deque>

#include "job_output/loss_tracker.h"
#include "job_output/range_planner.h"

namespace flockfork {

// Keeps a slice table for each group of sorted runs, so that a merge request names the groups
// instead of the runs. See journal/sort-shuffle.md.
class ShufflePlanner {
 public:
  using FailureHandler = std::function<void(const proto::TaskSummary&, uint64_t start_time)>;

  // `tasks` starts with the alignment tasks, each of which has a summary. `on_change` runs after
  // each partition task, and after `on_failure`.
  ShufflePlanner(const std::deque<Producer>& tasks, OutputIo& io, LossTracker& losses,
                 FailureHandler on_failure, std::function<void()> on_change);

  size_t GetRangeCount() const { return splitters_.size() - 1; }
  size_t GetHostCount() const { return host_count_; }

  // Drops the tables that are lost, or that name lost runs. Call it before those become missing.
  void ApplyLoss(const Loss& loss);
  // Starts partition tasks once no run is missing. Returns whether ranges can be merged.
  bool PrepareTables();

  // These two require a successful PrepareTables.
  proto::MergeRequest DescribeRange(size_t range_index) const;
  std::string ComputeContentKey(size_t range_index) const;

 private:
  struct Group {
    std::string host;
    std::vector<size_t> task_indexes;
    uint32_t run_count = 0;
    Producer table;
  };

  void FormGroups();
  void StartPartitionTask(const std::shared_ptr<Group>& group);

  const std::deque<Producer>& tasks_;
  const size_t task_count_;
  OutputIo& io_;
  LossTracker& losses_;
  const FailureHandler on_failure_;
  const std::function<void()> on_change_;
  std::vector<Splitter> splitters_;
  size_t host_count_ = 0;
  std::set<size_t> ungrouped_indexes_;
  std::vector<std::shared_ptr<Group>> groups_;
  uint64_t record_digest_ = 0;  // Of the checksums of all tasks.
};

}  // namespace flockfork
