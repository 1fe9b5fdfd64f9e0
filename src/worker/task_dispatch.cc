#include "worker/task_dispatch.h"

#include <absl/strings/match.h>

#include "base/random.h"
#include "genomics/alignments/sort_format.h"
#include "genomics/reads/task_payload.h"
#include "guest/cluster_handle.h"
#include "guest/malloc_ptr.h"
#include "job_files/job_file_lease.h"
#include "job_output/result_log.h"
#include "protocol/task_class.h"
#include "worker/output_tasks.h"
#include "worker/task_input.h"
#include "worker/task_runner.h"
#include "worker/upload_guard.h"

namespace flockfork {
namespace {

// Each holds a part in memory.
constexpr int kMaxHungWriteCount = 2;

uint64_t GetWorkerId() {
  static const uint64_t worker_id = GenerateRandom<uint64_t>() | 1;
  return worker_id;
}

absl::StatusOr<std::string> ExecuteOutputTask(const TaskContext& context,
                                              const proto::TaskInput& input) {
  static std::atomic<int> hung_write_count = 0;
  if (input.has_write() && hung_write_count >= kMaxHungWriteCount) {
    proto::TaskSummary summary;
    summary.mutable_failure()->set_message("earlier writes of this host have not returned");
    return summary.SerializeAsString();
  }
  const auto run_task = [input](const StorageAccess& access) -> absl::StatusOr<std::string> {
    FF_ASSIGN_OR_RETURN(proto::TaskSummary summary, RunOutputTask(input, access));
    summary.set_worker_id(GetWorkerId());
    return summary.SerializeAsString();
  };
  return context.RunUntilRedundant(run_task, input.has_write() ? &hung_write_count : nullptr);
}

// Returns the task's output.
absl::StatusOr<std::string> ExecuteTask(const TaskContext& context, proto::TaskInput& input) {
  if (input.has_scan() || input.has_write()) context.leave_slot();
  if (input.has_partition() || input.has_merge() || input.has_write()) {
    return ExecuteOutputTask(context, input);
  }
  if (input.has_scan()) return ScanTaskInput(context, input.scan());
  FF_ASSIGN_OR_RETURN(std::vector<std::string> texts, ReadTaskInput(context, input));
  return RunAlignTask(context, input, std::move(texts));
}

// Only the controller knows whether the job has another host.
absl::StatusOr<std::string> ReportFullDisk(absl::StatusOr<std::string> output) {
  const absl::Status& status = output.status();
  if (!absl::IsUnavailable(status) || !absl::StrContains(status.message(), kSortFileError))
    return output;
  proto::TaskSummary summary;
  summary.set_worker_id(GetWorkerId());
  summary.mutable_failure()->set_message(std::string(status.message()));
  summary.mutable_failure()->set_is_disk_full(true);
  return summary.SerializeAsString();
}

bool HasFailed(const proto::TaskInput& input, const std::string& output) {
  proto::TaskSummary summary;
  return input.output_request_case() != proto::TaskInput::OUTPUT_REQUEST_NOT_SET &&
         summary.ParseFromString(output) && summary.has_failure();
}

absl::Status CompleteTask(TaskContext context, const ff_task& task) {
  guest::MallocPtr<char> payload(static_cast<char*>(task.data));
  proto::TaskInput input;
  FF_RETURN_IF_ERROR(ParseTaskPayload({payload.get(), task.size}, input));
  payload.reset();
  const proto::JobSettings& job = input.job();
  // The clone is not restarted, and its tasks go to the others.
  if (std::ranges::count(job.excluded_worker_ids(), GetWorkerId()) > 0) _exit(EXIT_SUCCESS);
  GuardUpload(context.cluster, job);
  // The controller renews a host's files only after its first result.
  static const auto* const lease =
      new JobFileLease({guest::GetLocalSocketPath(), job.file_token()});
  context.access = {job.credentials(), lease->GetClient()};
  context.worker_id = GetWorkerId();
  FF_ASSIGN_OR_RETURN(const std::string output, ReportFullDisk(ExecuteTask(context, input)));
  if (!job.result_key().empty() && !context.IsRedundant() && !HasFailed(input, output)) {
    AppendToResultLog(lease->GetClient(), job.result_key(), output);
  }
  const int error = ff_complete_task(context.cluster, task.id, output.data(), output.size());
  return error == 0 ? absl::OkStatus() : absl::UnknownError(ff_get_last_error());
}

}  // namespace

absl::Status RunTask(const TaskContext& context, const ff_task& task) {
  const absl::Status status = CompleteTask(context, task);
  if (status.ok()) return absl::OkStatus();
  ff_task_failure failure = FF_TASK_CRASHED;
  if (absl::IsCancelled(status) || absl::IsUnavailable(status)) failure = FF_TASK_RETURNED;
  if (absl::IsFailedPrecondition(status)) failure = FF_TASK_FATAL;
  const std::string reason =
      absl::StrCat(absl::IsUnavailable(status) ? kHostFaultPrefix : "", status.message());
  ff_fail_task(context.cluster, task.id, failure, reason.c_str());
  return absl::IsUnavailable(status) ? status : absl::OkStatus();
}

}  // namespace flockfork
