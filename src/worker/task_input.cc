#include "worker/task_input.h"

#include "genomics/alignments/bam_lane.h"
#include "genomics/reads/mate_name_check.h"
#include "genomics/reads/scan_task.h"
#include "storage/location.h"

namespace flockfork {
namespace {

// Translates the errors of storage_access.h into those of TaskContext.
absl::StatusOr<std::string> ReadStorage(const TaskContext& context,
                                        TaskContext::BlockingOperation operation) {
  absl::StatusOr<std::string> result =
      context.RunUntilRedundant(std::bind_front(RetryWhileUnreachable, std::move(operation)));
  const absl::Status& status = result.status();
  if (status.ok() || absl::IsCancelled(status) || IsHostStorageError(status) ||
      absl::IsDataLoss(status)) {
    return result;
  }
  return absl::FailedPreconditionError(status.message());
}

}  // namespace

absl::StatusOr<std::vector<std::string>> ReadTaskInput(const TaskContext& context,
                                                       const proto::TaskInput& input) {
  std::vector<std::string> texts;
  for (const proto::TaskReads& reads : input.reads()) {
    const auto read_text = [reads](const StorageAccess& access) {
      return ReadTaskText(reads, access, OpenSequentialLane);
    };
    FF_ASSIGN_OR_RETURN(texts.emplace_back(), ReadStorage(context, read_text));
  }
  // A sample has no segments, and its reads are checked in their own tasks.
  if (texts.size() == 2 && !input.reads(0).segments().empty()) {
    FF_RETURN_IF_ERROR(CheckMatesAreInStep(texts[0], texts[1]));
  }
  return texts;
}

absl::StatusOr<std::string> ScanTaskInput(const TaskContext& context,
                                          const proto::ScanRequest& request) {
  return ReadStorage(
      context, [request](const StorageAccess& access) -> absl::StatusOr<std::string> {
        FF_ASSIGN_OR_RETURN(const auto result, RunScanTask(request, access, OpenSequentialLane));
        return result.SerializeAsString();
      });
}

}  // namespace flockfork
