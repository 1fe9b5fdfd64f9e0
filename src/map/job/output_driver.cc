#include "map/job/output_driver.h"

#include <iostream>

#include "base/parallel.h"
#include "genomics/duplicates/duplicate_metrics.h"
#include "job_output/stored_bytes.h"

namespace flockfork {
namespace {

constexpr Duration kProbeInterval = 2s;
constexpr Duration kHostCheckTimeout = 1500ms;
constexpr Duration kReadRetryInterval = 100ms;

TaskPayload SerializeInput(const proto::TaskInput& input) {
  TaskPayload payload;
  payload.AppendPart(ShareString(input.SerializeAsString()));
  return payload;
}

void FindSeparatedHosts(const JobFileClient& client, proto::TaskSummary::Failure& failure) {
  const auto hosts = std::exchange(*failure.mutable_unreachable_hosts(), {});
  std::vector<JobFileLosses> losses(hosts.size());
  RunInParallel(losses.size(), losses.size(), [&](size_t index) {
    proto::JobFileName missing_file;
    missing_file.set_host(hosts[static_cast<int>(index)]);
    client.ReadFile(missing_file, {.timeout = kHostCheckTimeout, .losses = &losses[index]})
        .IgnoreError();
  });
  for (int index = 0; index < hosts.size(); ++index) {
    const bool has_answered = !losses[index].missing_file_ids.empty();
    *(has_answered ? failure.add_separated_hosts() : failure.add_unreachable_hosts()) =
        hosts[index];
  }
}

proto::TaskSummary::Failure DescribeWriteFailure(const absl::Status& error,
                                                 const proto::Destination& destination) {
  proto::TaskSummary::Failure failure = DescribeFailure(error, {});
  // A staging file ends only by a fence, but a server can end an upload by itself.
  failure.set_is_upload_lost(destination.has_s3_upload() &&
                             (absl::IsAborted(error) || absl::IsDataLoss(error)));
  return failure;
}

}  // namespace

OutputDriver::OutputDriver(const OutputOptions& options, JobQueue& queue, JobState& state,
                           OutputEncoding& encoding, OutputSink& sink,
                           OutputAssembler::TaskConsumer consume_task, TaskChecker check_task)
    : is_sorted_(options.is_sorted),
      max_clone_count_(options.clone_count),
      queue_(queue),
      state_(state),
      sink_(sink),
      assembler_(encoding, sink, std::move(consume_task)),
      check_task_(std::move(check_task)),
      controller_(options, *this) {
  proto::ReadPolicy policy;
  policy.set_timeout_ms(LossTracker::kInitialTimeoutMs);
  SetReadPolicy(policy);
}

absl::Status OutputDriver::AddTask(InputTask task) {
  // Bounds the number of tasks, each of which can have an inline output.
  constexpr uint64_t kMinCost = 1'000'000;
  const uint64_t cost = std::max({task.base_count, task.payload.CountBytes(), kMinCost});
  const absl::MutexLock lock(&mutex_);
  changed_.WaitForCondition(
      mutex_, [this] { return controller_.CanAddTask() || !controller_.GetError().ok(); });
  payloads_.push_back(std::move(task.payload));
  controller_.AddTask(cost, task.is_last);
  return controller_.GetError();
}

absl::StatusOr<OutputIndex> OutputDriver::WaitForOutput() {
  if (is_sorted_) std::thread(&OutputDriver::ProbeHosts, this).detach();
  absl::ReleasableMutexLock lock(&mutex_);
  changed_.WaitForCondition(
      mutex_, [this] { return controller_.IsComplete() || !controller_.GetError().ok(); });
  FF_RETURN_IF_ERROR(controller_.GetError());
  lock.Release();
  return assembler_.FinishIndex();
}

proto::DuplicateCounts OutputDriver::SumDuplicateCounts() {
  const absl::MutexLock lock(&mutex_);
  proto::DuplicateCounts total;
  for (const auto* counts : controller_.ListDuplicateCounts()) AddDuplicateCounts(*counts, total);
  return total;
}

void OutputDriver::StopOutput() {
  HandleEvent([this] { controller_.StopOutput(absl::CancelledError()); });
  const absl::MutexLock lock(&mutex_);
  changed_.WaitUntil(mutex_, Clock::now() + kPartWriteTimeout,
                     [this] { return running_upload_count_ == 0; });
}

void OutputDriver::HandleEvent(const std::function<void()>& handle_event) {
  const absl::MutexLock lock(&mutex_);
  handle_event();
  changed_.NotifyAll();
  if (!is_sorted_) return;
  state_.UpdateValue(
      [this](JobProgress& progress) { progress.sort = controller_.GetSortProgress(); });
}

void OutputDriver::StartThread(std::function<absl::Status()> operation) {
  std::thread([this, operation = std::move(operation)] {
    if (const absl::Status status = operation(); !status.ok()) queue_.FailJob(status);
  }).detach();
}

TaskCallback OutputDriver::MakeTaskCallback(std::string description, SummaryCallback on_finish) {
  return [this, description = std::move(description),
          on_finish = std::move(on_finish)](const ReceivedTask& task) {
    if (!task.failure.ok())
      return queue_.FailJob(AddContext(task.failure, description + " failed"));
    const auto summary = std::make_shared<proto::TaskSummary>();
    if (!summary->ParseFromString(task.output)) {
      return queue_.FailJob(absl::DataLossError(description + " has returned an invalid summary"));
    }
    summary->set_host(std::string(task.run.host_name));
    if (summary->failure().is_disk_full()) {
      if (const absl::Status status = HandleFullDisk(*summary); !status.ok())
        return queue_.FailJob(status);
    }
    if (!summary->failure().unreachable_hosts().empty()) {
      return StartThread([=, this] {
        FindSeparatedHosts(client_, *summary->mutable_failure());
        HandleEvent([&] { on_finish(summary); });
        return absl::OkStatus();
      });
    }
    HandleEvent([&] {
      if (!summary->runs().runs().empty()) last_run_files_[summary->host()] = summary->file();
      on_finish(summary);
    });
  };
}

absl::StatusOr<SharedSummary> OutputDriver::TryRead(const FileReader& read_files) {
  while (true) {
    JobFileLosses losses;
    const absl::Status status = read_files({.timeout = read_timeout_, .losses = &losses});
    if (status.ok()) return nullptr;
    if (absl::IsDataLoss(status)) {
      const auto summary = std::make_shared<proto::TaskSummary>();
      *summary->mutable_failure() = DescribeFailure(status, losses);
      return summary;
    }
    if (!absl::IsUnavailable(status)) return status;
    std::this_thread::sleep_for(kReadRetryInterval);  // The queue limits the wait for the daemon.
  }
}

absl::Status OutputDriver::HandleFullDisk(const proto::TaskSummary& report) {
  const size_t clone_count = state_.ReadValue(&JobProgress::fork).clone_count;
  const absl::MutexLock lock(&mutex_);
  // An excluded worker's clone exits with status 0, so the pool does not restart it.
  const std::set<uint64_t>& worker_ids = GetExcludedWorkerIds();
  if (worker_ids.contains(report.worker_id())) return absl::OkStatus();
  if (worker_ids.size() + 1 >= std::min(clone_count, max_clone_count_)) {
    return absl::UnavailableError(report.failure().message());  // A detached job forks again.
  }
  ExcludeWorker(report.worker_id());
  return absl::OkStatus();
}

std::set<uint64_t>& OutputDriver::GetExcludedWorkerIds() {
  return excluded_worker_ids_by_fork_[state_.ReadValue(&JobProgress::fork_id)];
}

// Nothing reads sorted runs before the last alignment task has finished. Those of a lost host
// should be computed again by then.
void OutputDriver::ProbeHosts() {
  while (true) {
    std::this_thread::sleep_for(kProbeInterval);
    absl::ReleasableMutexLock lock(&mutex_);
    if (controller_.GetSortProgress().range_count > 0) return;
    const SummaryCallback on_failure = controller_.StartProbe();
    std::vector<proto::JobFileExtent> extents;
    for (const auto& [host, file] : last_run_files_) {
      *extents.emplace_back().mutable_file() = file;
      extents.back().set_size_bytes(1);
    }
    lock.Release();
    std::string bytes(extents.size(), '\0');
    const SharedSummary report = TryRead([&](const JobFileReadOptions& options) {
                                   return client_.ReadExtents(extents, bytes, options);
                                 }).value_or(nullptr);
    if (report == nullptr) continue;
    HandleEvent([&] {
      for (const auto& host : report->failure().unreachable_hosts()) last_run_files_.erase(host);
      on_failure(report);
    });
  }
}

std::string OutputDriver::DescribeTask(size_t task_index) const {
  return state_.ReadValue([task_index](const JobProgress& progress) {
    return DescribeRecords(progress.tasks.at(task_index).lane_ranges);
  });
}

void OutputDriver::SetReadPolicy(const proto::ReadPolicy& policy) {
  read_timeout_ = policy.timeout_ms() * 1ms;
  queue_.UpdateSettings([&](proto::JobSettings& job) { *job.mutable_read_policy() = policy; });
}

void OutputDriver::AnnounceUpload() {
  const proto::Destination upload = sink_.GetDestination();
  if (upload.has_s3_upload() && !upload.s3_upload().has_private_server() &&
      !sink_.OutlivesProcess()) {
    queue_.UpdateSettings(
        [&](proto::JobSettings& job) { *job.mutable_attached_upload() = upload; });
  }
}

void OutputDriver::ExcludeWorker(uint64_t worker_id) {
  GetExcludedWorkerIds().insert(worker_id);
  queue_.UpdateSettings([=](proto::JobSettings& job) { job.add_excluded_worker_ids(worker_id); });
}

void OutputDriver::RunAlignTask(size_t task_index, bool is_repeat, SummaryCallback on_finish) {
  mutex_.AssertHeld();
  if (task_index == 0) AnnounceUpload();
  if (is_repeat && ++loss_counts_[task_index] > max_silent_loss_count_) {
    std::cerr << absl::StrFormat(
        "flockfork: the job has lost %s %d times in a row, and computes them again; check the "
        "disks of the clones' hosts and the links between them\n",
        is_sorted_ ? "sorted runs" : "outputs", ++max_silent_loss_count_);
  }
  const TaskCallback handle_task = MakeTaskCallback("the task for " + DescribeTask(task_index),
                                                    [=, this](SharedSummary summary) {
                                                      if (!is_repeat || summary->has_failure())
                                                        return on_finish(std::move(summary));
                                                      CheckRepeatedTask(summary, on_finish);
                                                    });
  queue_.SubmitTask({TaskKind::kAlign, /*is_urgent=*/is_repeat}, payloads_[task_index],
                    [=, this](ReceivedTask task) {
                      state_.UpdateValue([&](JobProgress& progress) {
                        ff_task_run& run = progress.tasks.at(task_index).run;
                        if (is_repeat) {
                          run.run_count += task.run.run_count;
                        } else {
                          run = task.run;
                        }
                      });
                      handle_task(std::move(task));
                    });
}

// The assembler consumes only one run of a task, and a later run can replace its output.
void OutputDriver::CheckRepeatedTask(const SharedSummary& summary,
                                     const SummaryCallback& on_finish) {
  StartThread([=, this, on_loss = controller_.StartProbe()]() -> absl::Status {
    absl::StatusOr<std::string> bytes;
    const auto load_details = [&](const JobFileReadOptions& options) {
      return (bytes = LoadBytes(summary->details(), client_, options)).status();
    };
    FF_ASSIGN_OR_RETURN(const SharedSummary report, TryRead(load_details));
    if (report != nullptr) {
      HandleEvent([&] {
        on_loss(report);
        on_finish(report);
      });
      return absl::OkStatus();
    }
    FF_ASSIGN_OR_RETURN(const TaskOutput details, ParseTaskOutput(*bytes));
    FF_RETURN_IF_ERROR(check_task_(details));
    HandleEvent([&] { on_finish(summary); });
    return absl::OkStatus();
  });
}

void OutputDriver::RunPartitionTask(proto::PartitionRequest request, SummaryCallback on_finish) {
  proto::TaskInput input;
  *input.mutable_partition() = std::move(request);
  queue_.SubmitTask({TaskKind::kPartition, /*is_urgent=*/true}, SerializeInput(input),
                    MakeTaskCallback("a partition task of --sort", std::move(on_finish)));
}

void OutputDriver::RunMergeTask(proto::MergeRequest request, const std::string& content_key,
                                SummaryCallback on_finish) {
  proto::TaskInput input;
  const TaskKind kind = request.has_decision() ? TaskKind::kDecision : TaskKind::kMerge;
  *input.mutable_merge() = std::move(request);
  queue_.SubmitTask({kind}, SerializeInput(input),
                    MakeTaskCallback("a merge task of --sort", std::move(on_finish)), content_key);
}

void OutputDriver::WritePart(proto::WriteRequest request, bool is_local,
                             SummaryCallback on_finish) {
  *request.mutable_destination() = sink_.GetDestination();
  if (request.destination().has_s3_upload()) {
    ++running_upload_count_;
    on_finish = [this, handle_summary = std::move(on_finish)](SharedSummary summary) {
      --running_upload_count_;
      handle_summary(std::move(summary));
    };
  }
  if (!is_local) {
    sink_.KeepPartRequest(request, client_);
    proto::TaskInput input;
    *input.mutable_write() = std::move(request);
    return queue_.SubmitTask({TaskKind::kWrite, /*is_urgent=*/true}, SerializeInput(input),
                             MakeTaskCallback("a task that writes --output", std::move(on_finish)));
  }
  StartThread([this, request = std::move(request), on_finish]() -> absl::Status {
    absl::StatusOr<std::string> bytes;
    const auto load_part = [&](const JobFileReadOptions& options) {
      return (bytes = LoadPart(request, client_, options)).status();
    };
    FF_ASSIGN_OR_RETURN(const SharedSummary report, TryRead(load_part));
    const auto summary = std::make_shared<proto::TaskSummary>();
    if (report != nullptr) {
      *summary = *report;
    } else if (const auto receipt =
                   flockfork::WritePart(request.destination(), request.part_index(),
                                        request.offset(), *bytes, queue_.GetStorage().GetAccess());
               receipt.ok()) {
      *summary->mutable_receipt() = *receipt;
      sink_.KeepPartBytes(request, *bytes);
    } else {
      // The summary has no status code, by which a detached job starts again.
      if (IsHostStorageError(receipt.status())) queue_.FailJob(receipt.status());
      *summary->mutable_failure() = DescribeWriteFailure(receipt.status(), request.destination());
    }
    HandleEvent([&] { on_finish(summary); });
    return absl::OkStatus();
  });
}

void OutputDriver::LoadOutput(LoadedOutput output, std::function<void(LoadedOutput)> on_finish) {
  StartThread([this, output = std::move(output), on_finish]() mutable -> absl::Status {
    const auto load_output = [&](const JobFileReadOptions& options) {
      return assembler_.LoadOutput(output, client_, options);
    };
    FF_ASSIGN_OR_RETURN(const SharedSummary report, TryRead(load_output));
    if (report != nullptr) output.summary = report;
    HandleEvent([&] { on_finish(std::move(output)); });
    return absl::OkStatus();
  });
}

void OutputDriver::ReloadTaskFiles(size_t task_index, SharedSummary summary,
                                   SummaryCallback on_finish) {
  LoadOutput({.index = task_index, .summary = std::move(summary)}, [=, this](LoadedOutput output) {
    if (output.summary->has_failure()) return on_finish(output.summary);
    StartThread([this, on_finish, output = std::move(output)] {
      absl::Status status = assembler_.ConsumeDetails(output);
      if (status.ok()) HandleEvent([&] { on_finish(output.summary); });
      return status;
    });
  });
}

void OutputDriver::AppendOutput(LoadedOutput output, std::function<void(std::string)> on_finish) {
  mutex_.AssertHeld();
  StartThread([this, output = std::move(output), task_count = payloads_.size(),
               on_finish]() mutable -> absl::Status {
    absl::StatusOr<std::string> literal =
        output.index < task_count ? assembler_.AppendTask(output)
                                  : assembler_.AppendRange(output.index - task_count, output);
    output = {};  // The next load reuses its buffer.
    if (literal.ok()) HandleEvent([&] { on_finish(*literal); });
    return literal.status();
  });
}

void OutputDriver::AppendTail(std::vector<proto::PartReceipt> receipts, proto::WriteRequest tail,
                              SummaryCallback on_finish) {
  StartThread([=, this]() -> absl::Status {
    absl::StatusOr<std::string> bytes;
    const auto load_tail = [&](const JobFileReadOptions& options) {
      return (bytes = LoadPart(tail, client_, options)).status();
    };
    FF_ASSIGN_OR_RETURN(SharedSummary summary, TryRead(load_tail));
    if (summary == nullptr) {
      const auto result = std::make_shared<proto::TaskSummary>();
      if (const absl::Status status = sink_.SetWrittenParts(receipts); !status.ok()) {
        *result->mutable_failure() = DescribeWriteFailure(status, sink_.GetDestination());
        if (!result->failure().is_upload_lost()) return status;
      } else {
        FF_RETURN_IF_ERROR(sink_.WriteBytes(*bytes));
      }
      summary = result;
    }
    HandleEvent([&] { on_finish(summary); });
    return absl::OkStatus();
  });
}

void OutputDriver::RestartOutput(size_t index, std::function<void()> on_finish) {
  StartThread([=, this]() -> absl::Status {
    if (!sink_.CanRestart()) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "a host was lost while the sorted output was being written to a stream, and the program "
          "aligned %s differently when it ran again; make --output a regular file",
          DescribeTask(index)));
    }
    FF_RETURN_IF_ERROR(sink_.RestartOutput());
    AnnounceUpload();
    HandleEvent(on_finish);
    return absl::OkStatus();
  });
}

void OutputDriver::RemoveFile(const proto::JobFileName& name) {
  std::thread([this, name] { client_.RemoveFiles({&name, 1}); }).detach();
}

void OutputDriver::ReleaseSpooledInput(size_t task_index) {
  mutex_.AssertHeld();
  TaskPayload copy;  // It does not own the spool files.
  copy.AppendPart(ShareString(payloads_[task_index].JoinParts()));
  ReleaseInput(task_index);
  payloads_[task_index] = std::move(copy);
}

void OutputDriver::ReleaseInput(size_t task_index) {
  mutex_.AssertHeld();
  // The destructors of its owners can block.
  std::thread([payload = std::move(payloads_[task_index])] {}).detach();
}

}  // namespace flockfork
