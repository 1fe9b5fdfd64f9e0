#include "worker/task_dispatch.h"

#include "genomics/reads/task_payload.h"
#include "guest/malloc_ptr.h"
#include "worker/sort/range_task.h"
#include "worker/task_runner.h"

namespace flockfork {
namespace {

// Returns the task's output.
absl::StatusOr<std::string> ExecuteTask(const TaskContext& context, proto::TaskInput& input) {
  if (input.encoding().sort_step() != proto::EncodingRequest::NO_SORT) {
    FF_RETURN_IF_ERROR(ExitIfExcluded(context.cluster, input.encoding()));
  }
  if (input.has_range()) return RunRangeTask(context, input);
  FF_ASSIGN_OR_RETURN(std::vector<std::string> texts, DecodeTaskReads(input));
  input.mutable_gzip_data()->DeleteSubrange(0, input.gzip_data_size());  // Clear frees nothing.
  return RunAlignTask(context, input, std::move(texts));
}

absl::Status CompleteTask(const TaskContext& context, const ff_task& task) {
  guest::MallocPtr<char> payload(static_cast<char*>(task.data));
  proto::TaskInput input;
  FF_RETURN_IF_ERROR(ParseTaskPayload({payload.get(), task.size}, input));
  payload.reset();
  FF_ASSIGN_OR_RETURN(const std::string output, ExecuteTask(context, input));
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
  ff_fail_task(context.cluster, task.id, failure, std::string(status.message()).c_str());
  return absl::IsUnavailable(status) ? status : absl::OkStatus();
}

}  // namespace flockfork
