#pragma once

#include "job_output/shuffle_planner.h"

namespace flockfork {

// The phase of --mark-duplicates between the alignment and the merges. It shuffles the alignment
// tasks' signatures to *decision tasks*, and their duplicate lists to the ranges of the output. See
// journal/duplicate-marking.md.
class DuplicatePlanner {
 public:
  // `tasks` are all alignment tasks. `output_splitters` bound the ranges of the output.
  DuplicatePlanner(const std::deque<Producer>& tasks, const std::vector<Splitter>& output_splitters,
                   uint32_t optical_distance, const ShuffleContext& context);

  // As in ShufflePlanner.
  void ApplyLoss(const Loss& loss);
  // Call it if a repeated alignment task has changed its records.
  void DiscardDecisions();
  // Starts the tasks that are due. Returns whether ranges can be merged.
  bool PrepareLists();
  // Requires a successful PrepareLists.
  void AddLists(proto::MergeRequest& request) const;

  // A decision keeps its summary if its file is lost.
  const std::deque<Producer>& GetDecisions() const { return decisions_; }

 private:
  void StartDecisionTask(size_t index);

  const ShuffleContext context_;
  proto::DecisionRequest request_;
  ShufflePlanner signatures_;
  std::deque<Producer> decisions_;  // One for each range of signatures.
  ShufflePlanner lists_;
  uint64_t record_version_ = 0;
  size_t running_count_ = 0;
};

}  // namespace flockfork
