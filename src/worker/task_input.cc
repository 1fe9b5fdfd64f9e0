#include "worker/task_input.h"

#include "genomics/alignments/bam_lane.h"
#include "genomics/reads/scan_task.h"
#include "job_output/stored_bytes.h"
#include "storage/location.h"
#include "worker/collation_tasks.h"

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
    const auto read_text = [reads, worker_id = context.worker_id](
                               const StorageAccess& access) -> absl::StatusOr<std::string> {
      absl::StatusOr<std::string> text = ReadTaskText(reads, access, OpenSequentialLane);
      if (text.ok() || !HasLostCollatedText(reads, *access.losses)) return text;
      proto::TaskSummary summary;
      summary.set_worker_id(worker_id);
      *summary.mutable_failure() =
          DescribeFailure(text.status(), std::exchange(*access.losses, {}));
      absl::Status status = absl::DataLossError(text.status().message());
      status.SetPayload(kLostInputPayloadKey, absl::Cord(summary.SerializeAsString()));
      return status;
    };
    FF_ASSIGN_OR_RETURN(texts.emplace_back(), ReadStorage(context, read_text));
  }
  return texts;
}

absl::StatusOr<std::string> DecodeTaskInput(const TaskContext& context,
                                            const proto::DecodeRequest& request) {
  const auto decode_range = [request, worker_id = context.worker_id](
                                const StorageAccess& access) -> absl::StatusOr<std::string> {
    FF_ASSIGN_OR_RETURN(proto::TaskSummary summary, DecodeRange(request, access));
    summary.set_worker_id(worker_id);
    return summary.SerializeAsString();
  };
  return ReadStorage(context, decode_range);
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
