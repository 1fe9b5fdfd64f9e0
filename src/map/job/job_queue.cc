#include "map/job/job_queue.h"

#include <algorithm>
#include <iostream>
#include <thread>

#include "base/spool_file.h"
#include "proto/map_task.pb.h"

namespace flockfork {
namespace {

// For each clone: its running tasks and the next ones, of at most about 12 MB each.
constexpr uint64_t kInputBytesPerClone = uint64_t{48} << 20;
constexpr uint64_t kBatchesPerClone = 4;
// For each clone: the compressed outputs that can wait for an earlier task.
constexpr uint64_t kOutputBytesPerClone = uint64_t{64} << 20;
// The inputs of unreceived tasks can be this multiple of those of unfinished tasks.
constexpr uint64_t kRetentionFactor = 4;
constexpr Duration kRecoveryTimeout = 15s;
constexpr Duration kRecoveryInterval = 200ms;

bool IsQueueLoss(int64_t result) { return result == -ECONNRESET || result == -ECONNREFUSED; }

absl::Status CheckResult(int64_t result) {
  if (result >= 0) return absl::OkStatus();
  if (result == -EAGAIN) return absl::ResourceExhaustedError(ff_get_last_error());
  if (result == -EHOSTDOWN || result == -ENOSPC) return absl::UnavailableError(ff_get_last_error());
  return absl::UnavailableError(
      absl::StrCat("the task queue on the submitting host failed: ", ff_get_last_error()));
}

}  // namespace

void JobQueue::EnableFileCollection(bool includes_temporary_files) {
  proto::TaskInput part;
  part.set_file_mode(includes_temporary_files ? proto::TaskInput::COLLECT
                                              : proto::TaskInput::MERGE);
  collection_request_ = part.SerializeAsString();
}

absl::Status JobQueue::OpenQueue(uint32_t clone_count, uint64_t batch_base_count,
                                 ForkFunction fork_program) {
  const uint64_t batch_bytes = kBatchesPerClone * batch_base_count;
  options_.ordered_window_bytes = clone_count * std::max(kOutputBytesPerClone, batch_bytes);
  options_.max_input_bytes = std::max(kInputBytesPerClone, batch_bytes);
  max_retained_bytes_ = kRetentionFactor * clone_count * options_.max_input_bytes;
  fork_program_ = std::move(fork_program);
  const TimePoint deadline = Clock::now() + kRecoveryTimeout;
  absl::StatusOr<Handle> handle = OpenAndFork();
  // A daemon that has just started can still refuse a fork.
  for (const bool was_daemon_down = is_daemon_down_;
       was_daemon_down && !handle.ok() && Clock::now() < deadline; handle = OpenAndFork()) {
    std::this_thread::sleep_for(kRecoveryInterval);
  }
  FF_RETURN_IF_ERROR(handle.status());
  state_.UpdateValue([&handle](State& state) { state.handle = *handle; });
  return absl::OkStatus();
}

absl::StatusOr<JobQueue::Handle> JobQueue::OpenAndFork() {
  ff_task_queue_address address{};
  ff_cluster* cluster = nullptr;
  const int result = ff_open_task_queue(&options_, &address, &cluster);
  is_daemon_down_ = IsQueueLoss(result) || result == -ETIMEDOUT;
  FF_RETURN_IF_ERROR(CheckResult(result));
  Handle handle(cluster, ff_close_cluster);
  const int64_t min_free_disk_bytes = ff_get_min_free_disk_bytes(cluster);
  FF_RETURN_IF_ERROR(CheckResult(min_free_disk_bytes));
  SetMinFreeDiskBytes(min_free_disk_bytes);
  FF_ASSIGN_OR_RETURN(const std::string fork_id, fork_program_(address));
  state_.UpdateValue([&fork_id](State& state) { state.fork_id = fork_id; });
  int attach_result = 0;
  while ((attach_result = ff_attach_fork(cluster, fork_id.c_str())) == -ETIMEDOUT) {
    FF_RETURN_IF_ERROR(state_.ReadValue(&State::error));  // The call waits for etcd.
  }
  // The next call on a lost queue starts the recovery.
  if (!IsQueueLoss(attach_result)) FF_RETURN_IF_ERROR(CheckResult(attach_result));
  return handle;
}

absl::Status JobQueue::RecoverFromRestarts(Duration queue_timeout) {
  while (true) {
    FF_RETURN_IF_ERROR(state_.WaitUntil([](const State& state) { return !state.handle; }).status());
    std::cerr << "flockfork: flockforkd has stopped on the submitting host or has lost the fork; "
                 "waiting for its restart to fork again\n";
    const TimePoint start_time = Clock::now();
    TimePoint down_time = start_time;
    absl::StatusOr<Handle> handle;
    while (!(handle = OpenAndFork()).ok()) {
      const TimePoint now = Clock::now();
      if (is_daemon_down_) down_time = now;
      if (now - down_time > kRecoveryTimeout ||
          (queue_timeout > 0s && now - start_time > std::max(queue_timeout, kRecoveryTimeout))) {
        break;
      }
      std::this_thread::sleep_for(kRecoveryInterval);
    }
    state_.RecordError(handle.ok() ? ResubmitTasks(*handle) : handle.status());
  }
}

absl::Status JobQueue::ResubmitTasks(const Handle& handle) {
  auto [inputs, is_closed] = state_.UpdateValue([&handle](State& state) {
    state.handle = handle;
    state.is_resubmitting = true;
    state.task_ids.clear();
    for (const auto& [task_id, payload] : state.inputs) state.task_ids.push_back(task_id);
    return std::pair(state.inputs, state.is_closed);
  });
  int64_t result = 0;
  for (; result >= 0 && !inputs.empty(); inputs.erase(inputs.begin())) {
    FF_ASSIGN_OR_RETURN(const std::string bytes, LoadPayload(inputs.begin()->second));
    result = SendTask(handle, {.parts = {bytes}});
  }
  if (result >= 0 && is_closed) result = ff_close_tasks(handle.get());
  FF_RETURN_IF_ERROR(CheckResultOrRecover(handle, result));
  state_.UpdateValue([](State& state) { state.is_resubmitting = false; });
  return absl::OkStatus();
}

absl::Status JobQueue::CheckResultOrRecover(const Handle& handle, int64_t result) {
  if (!IsQueueLoss(result)) return CheckResult(result);
  state_.UpdateValue([&handle](State& state) {
    if (state.handle == handle) state.handle.reset();
  });
  return absl::OkStatus();
}

absl::StatusOr<JobQueue::Handle> JobQueue::BeginSubmission(
    const std::function<void(State&)>& update) {
  const auto may_submit = [](const State& state) { return state.handle && !state.is_resubmitting; };
  while (true) {
    FF_RETURN_IF_ERROR(state_.WaitUntil(may_submit).status());
    Handle handle = state_.UpdateValue([&](State& state) -> Handle {
      if (!may_submit(state)) return nullptr;
      update(state);
      return state.handle;
    });
    if (handle) return handle;
  }
}

bool JobQueue::HasInputSpace() const {
  return state_.ReadValue(std::bind_front(&JobQueue::IsBelowInputLimit, this));
}

absl::Status JobQueue::WaitForInputSpace() const {
  return state_.WaitUntil(std::bind_front(&JobQueue::IsBelowInputLimit, this)).status();
}

absl::Status JobQueue::SubmitTask(const TaskPayload& payload) {
  const auto retain_input = [&](State& state) {
    state.task_ids.push_back(next_task_id_);
    state.inputs.emplace(next_task_id_++, RetainPayload(payload));
    state.input_bytes += payload.CountBytes();
  };
  FF_ASSIGN_OR_RETURN(const Handle handle, BeginSubmission(retain_input));
  return CheckResultOrRecover(handle, SendTask(handle, payload));
}

int64_t JobQueue::SendTask(const Handle& handle, const TaskPayload& payload) const {
  std::vector<iovec> parts;
  parts.reserve(payload.parts.size() + 1);
  if (!collection_request_.empty()) {
    parts.push_back({const_cast<char*>(collection_request_.data()), collection_request_.size()});
  }
  for (const std::string_view part : payload.parts) {
    parts.push_back({const_cast<char*>(part.data()), part.size()});
  }
  return ff_submit_task_parts(handle.get(), parts.data(), parts.size(), /*timeout_ms=*/-1);
}

absl::Status JobQueue::CloseTasks() {
  FF_ASSIGN_OR_RETURN(const Handle handle,
                      BeginSubmission([](State& state) { state.is_closed = true; }));
  return CheckResultOrRecover(handle, ff_close_tasks(handle.get()));
}

void JobQueue::ConfirmOutputs() const {
  ff_set_confirmation_marker(state_.ReadValue(&State::fork_id).c_str());
  // The job no longer needs the queue, so its loss is no error.
  if (const Handle handle = state_.ReadValue(&State::handle)) ff_close_tasks(handle.get());
}

void JobQueue::DeferOutcome() const {
  if (const Handle handle = state_.ReadValue(&State::handle)) ff_defer_task_outcome(handle.get());
}

absl::StatusOr<bool> JobQueue::ReceiveTask(ReceivedTask& task) {
  while (true) {
    FF_RETURN_IF_ERROR(state_.WaitUntil(&State::handle).status());
    const Handle handle = state_.ReadValue(&State::handle);
    if (!handle) continue;
    ff_task output{.data = task.buffer.release()};
    const int result = ff_receive_task_run(handle.get(), &output, &task.buffer_bytes, &task.run,
                                           /*timeout_ms=*/-1);
    task.buffer.reset(static_cast<char*>(output.data));
    if (result == 0) return false;
    if (result < 0 && result != -ECANCELED) {
      FF_RETURN_IF_ERROR(CheckResultOrRecover(handle, result));
      continue;
    }
    task.failure = result < 0 ? absl::AbortedError(ff_get_last_error()) : absl::OkStatus();
    const bool is_current = state_.UpdateValue([&](State& state) {
      if (state.handle != handle) return false;  // The next queue runs the task again.
      task.task_id = state.task_ids.at(output.id);
      state.input_bytes -= CountStoredBytes(state.inputs.extract(task.task_id).mapped());
      return true;
    });
    if (!is_current) continue;
    if (!task.failure.ok()) return true;
    FF_ASSIGN_OR_RETURN(task.output, ParseTaskOutput({task.buffer.get(), output.size}));
    if (check_output_) FF_RETURN_IF_ERROR(check_output_(task.output));
    return true;
  }
}

}  // namespace flockfork
