#pragma once

#include <absl/synchronization/mutex.h>

#include "map/mergers/merge_plan.h"
#include "map/output/output_file.h"
#include "map/task_output.h"

namespace flockfork {

// Executes a MergePlan. Only HasMerger and DiscardFiles can be concurrent with other calls.
class MergedFiles {
 public:
  explicit MergedFiles(MergePlan plan) : plan_(std::move(plan)) {}

  bool NeedsTaskFiles() const { return !plan_.file_mergers.empty(); }

  bool HasMerger(const TaskFile& file) const { return FindDestination(file.path).ok(); }

  // Returns the SAM `header` with the user's command in place of the plan's.
  std::string RestoreCommand(const std::string& header) const;

  // Call it once for each task, in input order. Fails for a file that is neither merged nor
  // collected.
  absl::Status AddTaskOutput(const TaskOutput& output);

  // Writes the reads in a task's standard output to their files. Returns the remaining text, which
  // is valid until the next call.
  absl::StatusOr<std::string_view> ExtractReads(std::string_view text);

  // Writes what depends on all tasks, and prints the merged log to standard error.
  absl::Status FinishFiles();

  // Returns once all files are durable under their real paths.
  absl::Status CommitFiles();

  void DiscardFiles();

 private:
  absl::StatusOr<std::filesystem::path> FindDestination(
      const std::filesystem::path& task_path) const;
  absl::StatusOr<OutputFile*> OpenOutput(const std::filesystem::path& path);
  absl::Status WriteResult(const std::filesystem::path& path,
                           const absl::StatusOr<std::string>& result);

  const MergePlan plan_;
  std::map<std::filesystem::path, FileMerger*> active_mergers_;  // Those that have had content.
  std::string remaining_text_;
  absl::Mutex mutex_;
  std::map<std::filesystem::path, OutputFile> outputs_ ABSL_GUARDED_BY(mutex_);
  bool is_discarded_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
