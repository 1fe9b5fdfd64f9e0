// Runs --input-filter and --output-filter for one task. See journal/map-filters.md.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "proto/map_task.pb.h"
#include "protocol/map/task_output.h"
#include "worker/task_context.h"

namespace flockfork {

// The errors are those of TaskContext.
class TaskFilters {
 public:
  // Both must outlive this object.
  TaskFilters(const TaskContext& context, const proto::TaskInput& input)
      : context_(context), input_(input) {}

  // Replaces the normalized `texts`, one for each input. Returns the number of their reads.
  absl::StatusOr<uint64_t> FilterInput(std::vector<std::string>& texts);
  absl::StatusOr<std::string> FilterOutput(std::string_view text);

  // Returns the output of a task that has only one filter, and not the program.
  absl::StatusOr<std::string> RunSample(const std::vector<std::string>& texts);

  // Adds the files and the CPU time of the filters so far.
  void CompleteOutput(TaskOutput& output);

 private:
  absl::StatusOr<std::string> RunFilter(bool is_output_filter, std::string_view text);
  absl::Status KeepFiles(const char* option_name, std::vector<TaskFile> files);

  const TaskContext& context_;
  const proto::TaskInput& input_;
  std::vector<TaskFile> files_;
  uint64_t cpu_us_ = 0;
};

}  // namespace flockfork
