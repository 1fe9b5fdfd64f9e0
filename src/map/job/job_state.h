#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "flockfork.h"
#include "genomics/reads/task_cutter.h"
#include "job_output/output_controller.h"
#include "map/parent/job_parent.h"
#include "map/shared_state.h"
#include "protocol/task_class.h"

namespace flockfork {

struct TaskRecord {
  uint64_t first_record_index = 0;
  uint64_t record_count = 0;
  uint64_t input_bytes = 0;
  std::vector<LaneRange> lane_ranges;
  std::optional<double> progress_fraction;
  // Set once its output is written.
  uint64_t output_bytes = 0;
  ff_task_run run{};
  ff_process_usage usage{};
};

// The times at which the job passed each step.
struct JobTimeline {
  TimePoint start = Clock::now();
  int64_t start_unix_us = GetUnixMicroseconds();
  std::optional<TimePoint> fork_point;
  std::optional<TimePoint> fork_end;
  std::optional<TimePoint> split_check_end;  // Not set if the check does not run.
  std::optional<TimePoint> planning_end;     // The last task has been submitted.
  std::optional<TimePoint> merge_end;
  std::optional<TimePoint> end;
};

// The counted runs of one kind of task.
struct TaskTotals {
  uint64_t task_count = 0;
  uint64_t execution_us = 0;
  int64_t first_start_unix_us = INT64_MAX;
  int64_t last_end_unix_us = 0;

  void AddRun(const ff_task_run& run) {
    ++task_count;
    execution_us += run.execution_us;
    first_start_unix_us = std::min(first_start_unix_us, run.assigned_unix_us);
    last_end_unix_us = std::max(last_end_unix_us, run.finished_unix_us);
  }
};

struct ForkProgress {
  Duration queued_duration{};
  Duration start_latency{};  // From the admission until the first clones have all been released.
  int clone_count = 0;
  std::string wait_reason;  // Empty unless the fork waits for hosts, and has none.
};

struct JobProgress {
  absl::Status error;
  size_t input_count = 0;
  std::string job_id;
  std::string fork_id;
  ForkProgress fork;
  std::deque<TaskRecord> tasks;  // In input order, without those of the split check.
  size_t written_task_count = 0;
  std::map<TaskKind, TaskTotals> totals_by_kind;
  bool is_final = false;
  SideEffects side_effects;
  bool is_sorted = false;
  SortProgress sort;
  JobTimeline timeline;
};

using JobState = SharedState<JobProgress>;

}  // namespace flockfork
