#pragma once

#include "genomics/alignments/bam_lane.h"
#include "map/checks/independence_check.h"
#include "map/checks/repeated_name_check.h"
#include "map/job/job_queue.h"
#include "map/job/read_numberer.h"

namespace flockfork {

// The reads of a job. Call the functions in this order.
class JobInput {
 public:
  JobInput(const MapOptions& options, JobQueue& queue) : options_(options), queue_(queue) {}

  // Waits for no writer of a stream.
  absl::Status OpenLanes();
  // Valid until ConfigureCuts.
  const std::vector<LaneFiles>& GetLanes() const { return lanes_by_input_; }
  const BamInputs& GetBamInputs() const { return bam_inputs_; }

  // `program` must outlive this object.
  void ConfigureCuts(const proto::ProgramDescription& program, bool cuts_at_lane_ends);
  TaskCutter& GetCutter() { return *cutter_; }

  // From here on the clones scan. `relates_equal_names` is the result of the split check.
  void StartTasks(bool relates_equal_names);
  // Also fails if the task's names would make the program's output depend on the cuts.
  absl::StatusOr<InputTask> CutTask();

 private:
  // Makes all controllers of a detached job read the versions that the first one has found.
  absl::Status RecordVersions();

  const MapOptions& options_;
  JobQueue& queue_;
  std::vector<LaneFiles> lanes_by_input_;  // Until cutter_ takes them.
  BamInputs bam_inputs_;
  CutOptions cut_options_;
  std::unique_ptr<TaskCutter> cutter_;
  bool has_cut_task_ = false;
  std::optional<ReadNumberer> read_numberer_;
  std::optional<HeaderCheck> header_check_;
  std::optional<RepeatedNameCheck> repeated_name_check_;
};

}  // namespace flockfork
