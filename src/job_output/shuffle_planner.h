#pragma once

#include <deque>

#include "job_output/loss_tracker.h"
#include "job_output/range_planner.h"

namespace flockfork {

// Selects one kind of a task's runs.
using RunGetter = const proto::RunSummary& (proto::TaskSummary::*)() const;

struct ShuffleContext {
  OutputIo& io;
  LossTracker& losses;
  std::function<void(const proto::TaskSummary&, uint64_t start_time)> on_failure;
  std::function<void()> on_change;  // Runs after each task, and after `on_failure`.
};

// Selects splitters from the samples of `tasks`. With `can_split_key`, the entries that different
// tasks have for one key can be in different ranges.
std::vector<Splitter> SplitRuns(const std::deque<Producer>& tasks, RunGetter get_runs,
                                bool can_split_key);

// If this is equal for two runs of an alignment task, one can replace the other.
inline uint64_t ComputeTaskChecksum(const proto::TaskSummary& summary) {
  return summary.runs().checksum() + summary.signatures().checksum();
}

// Keeps a slice table for each group of sorted runs, so that a merge request names the groups
// instead of the runs. See journal/sort-shuffle.md.
class ShufflePlanner {
 public:
  // The runs are those of the current elements of `tasks`.
  ShufflePlanner(const std::deque<Producer>& tasks, RunGetter get_runs,
                 std::vector<Splitter> splitters, ShuffleContext context);

  const std::vector<Splitter>& GetSplitters() const { return splitters_; }
  size_t GetRangeCount() const { return splitters_.size() - 1; }
  size_t GetHostCount() const { return host_count_; }
  // A merge can have a single thread. More queued ones would all fail after the loss of a host.
  size_t GetMaxMergeCount() const { return (max_core_count_ + kSpareMergesPerHost) * host_count_; }

  // Drops the tables that are lost, or that name lost runs. Call it before those become missing.
  void ApplyLoss(const Loss& loss);
  // Call it if all runs are replaced.
  void DiscardTables();
  // Starts partition tasks once no run is missing. Returns whether ranges can be merged.
  bool PrepareTables();

  // These two require a successful PrepareTables.
  proto::MergeRequest DescribeRange(size_t range_index) const;
  std::string ComputeContentKey(size_t range_index) const;

 private:
  // One waits for its slices, and one for a slot.
  static constexpr size_t kSpareMergesPerHost = 2;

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
  const RunGetter get_runs_;
  const std::vector<Splitter> splitters_;
  const ShuffleContext context_;
  size_t host_count_ = 0;
  size_t max_core_count_ = 0;  // Among the hosts of the partition tasks.
  std::set<size_t> ungrouped_indexes_;
  std::vector<std::shared_ptr<Group>> groups_;
  uint64_t record_digest_ = 0;  // Of the checksums of all tasks.
};

}  // namespace flockfork
