#include "map/job/job_queue.h"

#include <algorithm>
#include <filesystem>
#include <iostream>

#include "base/spool_file.h"
#include "client/forgotten_fork.h"
#include "genomics/lanes/lane_paths.h"
#include "guest/malloc_ptr.h"
#include "job_output/stored_bytes.h"
#include "map/job/fork_watcher.h"
#include "map/job/result_key.h"
#include "proto/map_task.pb.h"
#include "protocol/fork_id.h"
#include "protocol/guest_protocol.h"
#include "store/fork_state.h"

namespace flockfork {
namespace {

// For each clone: its running tasks and the next ones, of at most about 12 MB each.
constexpr uint64_t kInputBytesPerClone = uint64_t{48} << 20;
// A host that has ended the previous controller must not delay its successor.
constexpr Duration kResultLogTimeout = 1s;
// Each repeat is urgent, so its keys are fresh when it starts.
constexpr int kMaxKeyRenewalCount = 3;

size_t HashKeys(const proto::StorageCredentials& credentials) {
  return std::hash<std::string>()(credentials.access_key_id() + credentials.session_token());
}

absl::Status CheckResult(int64_t result) {
  if (result >= 0) return absl::OkStatus();
  if (result == -EAGAIN) return absl::ResourceExhaustedError(ff_get_last_error());
  if (result == -EHOSTDOWN || result == -ENOSPC) return absl::UnavailableError(ff_get_last_error());
  return absl::UnavailableError(
      absl::StrCat("the task queue on the submitting host failed: ", ff_get_last_error()));
}

QueueResult MakeQueueResult(int64_t result) {
  return {.status = CheckResult(result),
          .is_lost = result == -ECONNRESET || result == -ECONNREFUSED,
          .has_timed_out = result == -ETIMEDOUT};
}

// Returns the clones that the size of the input justifies. The fork grows if its tasks are slow.
uint32_t CountInitialClones(const MapOptions& options) {
  constexpr uint64_t kMinInputBytesPerClone = uint64_t{512} << 10;  // At least 0.1 s of alignment.
  constexpr uint64_t kMinCloneCount = 2;  // The second can repeat the tasks of a slow host.
  uint64_t input_bytes = 0;
  for (const std::string& input : options.input_values) {
    for (const std::string& path : SplitLanePaths(input)) {
      std::error_code error;
      input_bytes += std::filesystem::file_size(path, error);
      if (error) return options.fork_options.clone_count;
    }
  }
  return std::min<uint64_t>(std::max(input_bytes / kMinInputBytesPerClone, kMinCloneCount),
                            options.fork_options.clone_count);
}

map_protocol::ForkCommand MakeForkCommand(const MapOptions& options,
                                          const ff_task_queue_address& queue_address) {
  map_protocol::ForkParameters parameters{options.fork_options, options.fork_attributes,
                                          queue_address};
  // A standby could not save a job that loses its queue with the parent's host.
  parameters.attributes.flags |=
      FF_FORK_ELASTIC | FF_FORK_NO_STANDBY | guest_protocol::kPreemptible;
  if (const int priority = options.recorder->GetPriority(); priority != 0) {
    parameters.attributes.flags |=
        priority < 0 ? guest_protocol::kLowPriority : guest_protocol::kHighPriority;
  }
  const std::string output_name = std::filesystem::path(options.output_path).filename();
  output_name.copy(parameters.label.data(), parameters.label.size() - 1);
  return {parameters, options.clone_hosts};
}

bool ConvertsToCram(TaskClass task_class, const proto::JobSettings& settings) {
  return settings.has_cram() &&
         task_class.kind == (settings.cram().is_sorted() ? TaskKind::kMerge : TaskKind::kAlign);
}

}  // namespace

void JobQueue::EnableFileCollection(bool includes_temporary_files) {
  proto::TaskInput part;
  part.set_file_mode(includes_temporary_files ? proto::TaskInput::COLLECT
                                              : proto::TaskInput::MERGE);
  collection_request_ = part.SerializeAsString();
}

void JobQueue::SetProgram(JobParent& parent, uint64_t batch_base_count) {
  parent_ = &parent;
  const uint64_t batch_bytes = kBatchesPerClone * batch_base_count;
  queue_options_.flags = FF_TASK_QUEUE_INPUT_LIMIT_PER_CLONE |
                         task_protocol::kAwaitConfirmationFlag |
                         task_protocol::kResetIfAbandonedFlag;
  if (options_.fork_attributes.queue_timeout_ms == 0) {
    queue_options_.flags |= task_protocol::kWaitForStoreFlag;
  }
  queue_options_.max_input_bytes = std::max(kInputBytesPerClone, batch_bytes);
  std::thread([this] { FailJob(ReceiveTasks()); }).detach();
}

void JobQueue::OpenQueue(JobCallback<QueueResult> on_finish) {
  driver_.RunOnWorker(std::move(on_finish), [this] {
    ff_task_queue_address address{};
    ff_cluster* cluster = nullptr;
    const int result = ff_open_task_queue(&queue_options_, &address, &cluster);
    if (result < 0) return MakeQueueResult(result);
    driver_.HandleEvent([&](JobController& /*controller*/) {
      handle_ = Handle(cluster, ff_close_cluster);
      address_ = address;
    });
    const int64_t min_free_disk_bytes = ff_get_min_free_disk_bytes(cluster);
    if (min_free_disk_bytes >= 0) SetMinFreeDiskBytes(min_free_disk_bytes);
    return MakeQueueResult(min_free_disk_bytes);
  });
}

void JobQueue::DropQueue(bool was_lost) {
  std::thread([was_lost, handle = std::move(handle_)]() mutable {
    handle.reset();
    if (!was_lost) return;
    std::cerr << "flockfork: flockforkd has stopped on the submitting host or has lost the fork; "
                 "waiting for its restart to fork again\n";
  }).detach();
}

void JobQueue::CheckFork(const std::string& fork_id, JobCallback<absl::Status> on_finish) {
  driver_.RunOnWorker(std::move(on_finish), [this, fork_id] {
    const auto fork = client_.InspectFork(fork_id);
    if (IsForgottenForkError(fork.status())) return absl::OkStatus();
    return fork.ok() && IsKilledByRequest(fork->record())
               ? absl::CancelledError("the fork was killed")
               : fork.status();
  });
}

void JobQueue::ForkProgram(bool is_replacement,
                           JobCallback<absl::StatusOr<std::string>> on_finish) {
  map_protocol::ForkCommand command = MakeForkCommand(options_, address_);
  if (is_replacement) {
    ff_fork_attributes& attributes = command.parameters.attributes;
    attributes.flags |= guest_protocol::kIgnoreDrain | FF_FORK_FILE_TIME;
    // The job would still have its hosts, had it not released them.
    if (released_generation_ != 0) attributes.queue_timeout_ms = 0;
    attributes.file_time_ns = ParseCallUnixMicroseconds(first_fork_id_) * 1000;
  }
  driver_.RunOnWorker(std::move(on_finish), [this, command] {
    map_protocol::ForkCommand order = command;
    // Only a resident parent enables this attribute.
    order.parameters.attributes.initial_clone_count = CountInitialClones(options_);
    return parent_->ForkProgram(order);
  });
}

void JobQueue::WatchFork(const std::string& fork_id,
                         JobCallback<absl::StatusOr<ForkStatus>> on_change) {
  if (first_fork_id_.empty()) first_fork_id_ = fork_id;
  state_.UpdateValue([&fork_id](JobProgress& progress) {
    progress.fork_id = fork_id;
    progress.fork.clone_count = 0;
    progress.fork.wait_reason.clear();
  });
  const auto report_status = [this, on_change](const absl::StatusOr<ForkStatus>& status) {
    driver_.HandleEvent([&](JobController& /*controller*/) { on_change(status, Clock::now()); });
  };
  std::thread([=, this] { WatchForkRecord(client_, fork_id, state_, report_status); }).detach();
  std::thread([=, this] { WatchWaitReason(client_, fork_id, state_); }).detach();
}

void JobQueue::AttachFork(const std::string& fork_id, JobCallback<QueueResult> on_finish) {
  driver_.RunOnWorker(std::move(on_finish), [fork_id, handle = handle_] {
    return MakeQueueResult(ff_attach_fork(handle.get(), fork_id.c_str()));
  });
}

proto::StoredBytes JobQueue::StoreSetting(std::string_view value) {
  proto::StoredBytes bytes = EncodeBytes(value, /*should_compress=*/true);
  std::optional<JobFile> file;
  MoveToJobFile(bytes, storage_->GetLease().GetClient(), file);
  return bytes;
}

void JobQueue::SendTask(uint64_t task_id, JobCallback<QueueResult> on_finish) {
  const PendingTask& task = pending_tasks_.at(task_id);
  PendingTask copy{.task_class = task.task_class,
                   .payload = task.payload,
                   .settings = task.settings,
                   .key_hash = task.key_hash};
  *copy.settings.mutable_excluded_worker_ids() = settings_.excluded_worker_ids();
  if (settings_.has_attached_upload()) {
    *copy.settings.mutable_attached_upload() = settings_.attached_upload();
  }
  if (task.task_class.kind == TaskKind::kAlign) {
    *copy.settings.mutable_parent_output() = settings_.parent_output();
  }
  if (task.task_class.kind == TaskKind::kMerge && settings_.has_sam_header()) {
    *copy.settings.mutable_sam_header() = settings_.sam_header();
  }
  if (ConvertsToCram(task.task_class, settings_)) *copy.settings.mutable_cram() = settings_.cram();
  driver_.RunOnWorker(std::move(on_finish),
                      std::bind_front(&JobQueue::SendPayload, this, handle_, std::move(copy)));
}

void JobQueue::SendEndOfTasks(JobCallback<QueueResult> on_finish) {
  driver_.RunOnWorker(std::move(on_finish),
                      [handle = handle_] { return MakeQueueResult(ff_close_tasks(handle.get())); });
}

QueueResult JobQueue::SendPayload(const Handle& handle, const PendingTask& task) const {
  proto::TaskInput input;
  proto::JobSettings& settings = *input.mutable_job() = task.settings;
  settings.set_file_token(storage_->GetLease().GetClient().GetToken());
  *settings.mutable_credentials() = storage_->GetCredentials();
  *task.key_hash = HashKeys(settings.credentials());
  std::string prefix = collection_request_ + input.SerializeAsString();
  std::vector<iovec> parts{{prefix.data(), prefix.size()}};
  for (const std::string_view part : task.payload.parts) {
    parts.push_back({const_cast<char*>(part.data()), part.size()});
  }
  return MakeQueueResult(ff_submit_task_of_class(handle.get(), task.task_class.EncodeValue(),
                                                 parts.data(), parts.size()));
}

void JobQueue::EnableResultLogs(std::span<const std::string> hosts) {
  logs_results_ = true;
  JobFileLease& lease = storage_->GetLease();
  auto results = ReadResultLogs(lease.GetClient(), hosts, kResultLogTimeout);
  for (const auto& [key, result] : results) lease.AddHost(result.host);
  UpdateCondition([&] { recovered_results_ = std::move(results); });
}

void JobQueue::SubmitTask(TaskClass task_class, TaskPayload payload, TaskCallback on_finish,
                          std::string_view content_key) {
  PendingTask task{task_class, std::move(payload), std::move(on_finish)};
  // Each controller has a staging file of its own.
  if (logs_results_ && task_class.kind != TaskKind::kWrite) {
    task.settings.set_result_key(content_key.empty() ? ComputeResultKey(task.payload)
                                                     : ComputeResultKey(content_key));
  }
  driver_.HandleEvent([&](JobController& controller) {
    if (controller.GetQueue().IsClosed()) return;
    if (!task.settings.result_key().empty() && ConvertsToCram(task_class, settings_)) {
      task.settings.mutable_result_key()->append(settings_.cram().digest());
    }
    if (auto entry = recovered_results_.extract(task.settings.result_key())) {
      const int64_t unix_us = entry.mapped().unix_us;
      ReceivedTask result{
          .output = std::move(entry.mapped().output),
          .run = {.run_count = 1, .assigned_unix_us = unix_us, .finished_unix_us = unix_us}};
      entry.mapped().host.copy(result.run.host_name, sizeof result.run.host_name - 1);
      return std::thread(std::move(task.on_finish), std::move(result)).detach();
    }
    *task.settings.mutable_read_policy() = settings_.read_policy();
    pending_tasks_.emplace(controller.GetQueue().AddTask(task_class.is_urgent), std::move(task));
  });
}

void JobQueue::ReleaseIdleFork() {
  Handle handle;
  driver_.HandleEvent([&](JobController& controller) {
    QueueController& queue = controller.GetQueue();
    if (!queue.IsIdle()) return;
    handle = handle_;
    released_generation_ = queue.GetGeneration().value_or(0);
    queue.ReleaseQueue();
  });
  if (handle != nullptr) ff_close_tasks(handle.get());  // ReceiveTasks then drops its reference.
}

absl::Status JobQueue::CloseTasks() {
  driver_.HandleEvent([](JobController& controller) { controller.GetQueue().CloseTasks(); });
  return WaitForCondition([this] { return has_received_end_; });
}

JobQueue::Handle JobQueue::GetHandle() const {
  return driver_.ReadQueue(
      [this](const QueueController& queue) { return queue.GetGeneration() ? handle_ : nullptr; });
}

absl::Status JobQueue::ConfirmOutputs() const {
  ff_set_confirmation_marker(driver_.ReadQueue(&QueueController::GetForkId).c_str());
  if (const Handle handle = GetHandle()) ff_close_tasks(handle.get());
  return absl::OkStatus();
}

absl::Status JobQueue::DeferOutcome() const {
  if (const Handle handle = GetHandle()) ff_defer_task_outcome(handle.get());
  return absl::OkStatus();
}

bool JobQueue::RetryWithNewKeys(PendingTask& task) {
  if (*task.key_hash == HashKeys(storage_->GetCredentials()) ||
      ++task.renewal_count > kMaxKeyRenewalCount) {
    return false;
  }
  task.task_class.is_urgent = true;
  bool is_queued = false;
  driver_.HandleEvent([&](JobController& controller) {
    is_queued = !controller.GetQueue().IsClosed();
    if (!is_queued) return;
    pending_tasks_.emplace(controller.GetQueue().AddTask(/*is_urgent=*/true), std::move(task));
  });
  return is_queued;
}

absl::Status JobQueue::ReceiveTasks() {
  while (true) {
    Handle handle;
    uint64_t generation = 0;
    const auto is_attached = [&](const QueueController& queue) {
      generation = queue.GetGeneration().value_or(0);
      if (generation != 0) handle = handle_;
      return generation != 0;
    };
    const absl::Status error = driver_.WaitForQueue(is_attached);
    if (!error.ok() && !driver_.ReadQueue(is_attached)) return error;
    ff_task output{};
    size_t capacity_bytes = 0;
    ReceivedTask task;
    const int result =
        ff_receive_task_run(handle.get(), &output, &capacity_bytes, &task.run, /*timeout_ms=*/-1);
    const guest::MallocPtr<char> buffer(static_cast<char*>(output.data));
    const auto is_released = [&](const QueueController& /*queue*/) {
      return generation <= released_generation_;
    };
    if (result <= 0 && driver_.ReadQueue(is_released)) continue;
    if (result == 0) break;
    if (result < 0) FF_RETURN_IF_ERROR(error);
    if (result < 0) task.failure = absl::AbortedError(ff_get_last_error());
    if (result > 0) task.output.assign(buffer.get(), output.size);
    if (result > 0) storage_->GetLease().AddHost(task.run.host_name);
    // To each worker, a changed input looks like a fault of its own mount, so all of them exit.
    if (result < 0 && !MakeQueueResult(result).is_lost) FailJob(storage_->CheckInputPaths());
    decltype(pending_tasks_)::node_type entry;
    driver_.HandleEvent([&](JobController& controller) {
      QueueController& queue = controller.GetQueue();
      if (result < 0 && result != -ECANCELED) {
        queue.HandleResult(generation, MakeQueueResult(result), Clock::now());
      } else if (const auto task_id =
                     queue.AcceptOutput(generation, output.id, task.run.clone_id)) {
        entry = pending_tasks_.extract(*task_id);
      }
    });
    if (!entry.empty() && error.ok() && result < 0 && RetryWithNewKeys(entry.mapped())) continue;
    if (!entry.empty() && result > 0) {
      state_.UpdateValue([&](JobProgress& progress) {
        progress.totals_by_kind[entry.mapped().task_class.kind].AddRun(task.run);
      });
    }
    if (!entry.empty() && (error.ok() || entry.mapped().task_class.kind == TaskKind::kWrite)) {
      entry.mapped().on_finish(std::move(task));
    }
  }
  UpdateCondition([this] { has_received_end_ = true; });
  return absl::OkStatus();
}

}  // namespace flockfork
