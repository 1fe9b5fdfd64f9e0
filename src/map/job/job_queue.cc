#include "map/job/job_queue.h"

#include <algorithm>

#include "map/collection/collection_request.h"

namespace flockfork {
namespace {

// For each clone: its running tasks and the next ones, of at most about 12 MB each.
constexpr uint64_t kInputBytesPerClone = uint64_t{48} << 20;
constexpr uint64_t kBatchesPerClone = 4;
// For each clone: the compressed outputs that can wait for an earlier task.
constexpr uint64_t kOutputBytesPerClone = uint64_t{64} << 20;

absl::Status CheckResult(int64_t result) {
  if (result >= 0) return absl::OkStatus();
  if (result == -EHOSTDOWN || result == -ENOSPC) return absl::UnavailableError(ff_get_last_error());
  return absl::UnavailableError(
      absl::StrCat("the task queue on the submitting host failed: ", ff_get_last_error()));
}

}  // namespace

absl::Status JobQueue::OpenQueue(uint32_t clone_count, uint64_t batch_base_count) {
  const uint64_t batch_bytes = kBatchesPerClone * batch_base_count;
  const ff_task_queue_options options{
      .ordered_window_bytes = clone_count * std::max(kOutputBytesPerClone, batch_bytes),
      .max_input_bytes = clone_count * std::max(kInputBytesPerClone, batch_bytes)};
  ff_cluster* handle = nullptr;
  FF_RETURN_IF_ERROR(CheckResult(ff_open_task_queue(&options, &address_, &handle)));
  handle_.reset(handle);
  return absl::OkStatus();
}

absl::Status JobQueue::AttachFork(const std::string& fork_id) {
  return CheckResult(ff_attach_fork(handle_.get(), fork_id.c_str()));
}

absl::Status JobQueue::SubmitTask(const TaskPayload& payload) {
  std::vector<iovec> parts;
  parts.reserve(payload.parts.size() + 1);
  if (collects_files_) {
    parts.push_back({const_cast<char*>(kCollectionRequest.data()), kCollectionRequest.size()});
  }
  for (const std::string_view part : payload.parts) {
    parts.push_back({const_cast<char*>(part.data()), part.size()});
  }
  ++next_task_id_;
  return CheckResult(
      ff_submit_task_parts(handle_.get(), parts.data(), parts.size(), /*timeout_ms=*/-1));
}

absl::Status JobQueue::CloseTasks() { return CheckResult(ff_close_tasks(handle_.get())); }

absl::StatusOr<bool> JobQueue::ReceiveTask(ReceivedTask& task) {
  ff_task output{.data = task.buffer.release()};
  const int result =
      ff_receive_task_run(handle_.get(), &output, &task.buffer_bytes, &task.run, /*timeout_ms=*/-1);
  task.buffer.reset(static_cast<char*>(output.data));
  task.task_id = output.id;
  task.failure = result == -ECANCELED ? absl::AbortedError(ff_get_last_error()) : absl::OkStatus();
  if (!task.failure.ok()) return true;
  FF_RETURN_IF_ERROR(CheckResult(result));
  if (result == 0) return false;
  FF_ASSIGN_OR_RETURN(task.output, ParseTaskOutput({task.buffer.get(), output.size}));
  return true;
}

}  // namespace flockfork
