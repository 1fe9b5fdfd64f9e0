#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <optional>

#include "genomics/alignments/read_extraction.h"
#include "genomics/mergers/file_merger.h"
#include "output/output_file.h"
#include "proto/map.pb.h"
#include "protocol/map/task_output.h"

namespace flockfork {

struct MergeOptions {
  std::optional<std::string> file_prefix;  // Replaces the directory of each path of the plan.
  bool collects_files = false;  // --collect-directory receives the files that have no merger.
  std::vector<std::string> job_paths;  // The inputs and the other outputs.
  // Of a detached job: the destination for each path of the plan, and whether the job has stored
  // its parent itself.
  std::map<std::string, std::string> destinations;
  bool has_own_program = false;
  bool has_bam_input = false;
  bool has_read_groups = false;
  // A detached job takes no lock, since its replaced controller can hold it.
  bool locks_paths = true;
};

// Returns the destination of `path`, which is in the program's plan.
std::filesystem::path SelectMergedPath(const proto::ProgramDescription& program,
                                       const std::filesystem::path& path,
                                       const MergeOptions& options);

std::unique_ptr<FileMerger> CreateMerger(proto::MergePlan::File::Format format,
                                         const proto::MergePlan& plan);

// Returns whether the program is known to write each read's result, or the read, to a file.
bool HasResultFiles(const proto::MergePlan& plan);

proto::ReadExtraction GetReadExtraction(const proto::MergePlan& plan);

// Executes the merge plan of a program. Only DiscardFiles and, after StartMerge, HasMerger can be
// concurrent with other calls.
class MergedFiles {
 public:
  // With `keeps_earlier_file`, the file must replace no other.
  using FileHandler = std::function<absl::Status(OutputFile& file, bool keeps_earlier_file)>;

  absl::Status StartMerge(const proto::ProgramDescription& program, MergeOptions options);

  bool HasFiles() const { return !files_.empty(); }
  bool HasMerger(const TaskFile& file) const { return FindFileIndex(file.path).ok(); }

  // Returns the program's output before its fork point, with the user's arguments in a SAM header.
  static std::string RestoreHeader(const proto::ProgramDescription& program);

  // Call it once for each task, in input order. Fails for a file that is neither merged nor
  // collected, and for a merged file that only some tasks write.
  absl::Status AddTaskOutput(const TaskOutput& output);

  // Writes what depends on all tasks, and passes each regular file to `stage_file`. Returns the
  // merged text for the program's standard error.
  absl::StatusOr<std::string> FinishFiles(const FileHandler& stage_file);

  // Discards what the tasks have added, so that all can be added again.
  absl::Status RestartMerge();
  // Whether a destination is a FIFO, whose reader may have the earlier content.
  bool HasPipe() const;

  // Deletes the temporary files that FinishFiles has not passed on.
  void DiscardFiles();

 private:
  struct File {
    std::filesystem::path task_path;
    std::filesystem::path destination;
    proto::MergePlan::File::Format format = {};
    std::unique_ptr<FileMerger> merger;
    bool is_claimed = false;
    size_t task_count = 0;  // Of those that have written the file.
    UniqueFd lock;
    UniqueFd fifo_path_fd;  // With O_PATH. A job that reads the FIFO finds its writer by this.
  };

  void CreateMergers();
  absl::StatusOr<size_t> FindFileIndex(const std::filesystem::path& task_path) const;
  absl::Status ClaimDestination(File& file);
  absl::Status OpenOutput(const File& file);
  absl::Status WriteTaskParts(const std::map<size_t, absl::StatusOr<std::string>>& parts_by_index);
  absl::Status WriteResult(const File& file, const absl::StatusOr<std::string>& result);

  MergeOptions options_;
  proto::MergePlan plan_;
  bool has_shared_paths_ =
      false;  // Other jobs of a resident parent can have the same destinations.
  std::vector<File> files_;
  size_t task_count_ = 0;
  std::unique_ptr<FileMerger> log_merger_;  // Can be null.
  absl::Mutex mutex_;
  std::map<std::filesystem::path, OutputFile> outputs_ ABSL_GUARDED_BY(mutex_);
  bool is_discarded_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
