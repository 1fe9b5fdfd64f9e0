#include "cluster/host/clone_attempt.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <future>

#include "base/pipe.h"
#include "base/status.h"
#include "cluster/files/unlisted_shared_mounts.h"
#include "cluster/files/written_files.h"
#include "cluster/guest_error.h"
#include "cluster/host/fork_grant.h"
#include "cluster/host/image_fetch.h"
#include "cluster/host/standby_probe.h"
#include "cluster/resources/host_cgroups.h"
#include "cluster/resources/usage_sampling.h"
#include "metrics/metrics.h"
#include "protocol/task_files.h"
#include "store/fork_store.h"

namespace flockfork {
namespace {

constexpr int kStdoutPipeBytes = 1 << 20;
constexpr Duration kTaskRestoreTimeout = 120s;
constexpr int kMaxRestoreTries = 20;

// Opening /dev/stdout or /dev/fd/N checks the permissions of the pipe itself.
absl::Status SetPipeOwner(int fd, uid_t uid) {
  if (fchown(fd, uid, static_cast<gid_t>(-1)) == 0) return absl::OkStatus();
  return MakeErrnoError("fchown(uid=%d) of an output pipe failed", uid);
}

AttemptOutcome DescribeSourceLoss(const absl::Status& status) {
  return {.failure_reason = std::string(status.message()),
          .is_retriable = false,
          .is_source_timeout = true};
}

std::string DescribePagingFailure(const absl::Status& status) {
  return absl::StrCat(absl::IsDataLoss(status) ? "" : "paging failed: ", status.message());
}

}  // namespace

absl::StatusOr<std::shared_ptr<CloneAttempt>> CloneAttempt::Create(const ClusterContext& context,
                                                                   const std::string& fork_id) {
  FF_ASSIGN_OR_RETURN(
      auto log, CloneLog::Create(context.data_directory, fork_id, context.config.max_log_bytes));
  FF_ASSIGN_OR_RETURN(auto process, RestoredProcess::CreateNamespaces());
  return std::make_shared<CloneAttempt>(context, fork_id, std::move(process), std::move(log));
}

absl::Status CloneAttempt::RestoreProcess(std::shared_ptr<const ForkImage> image,
                                          const proto::RestoreCloneRequest& request,
                                          TimePoint deadline) {
  image_ = image;
  // Unlike absl::Hash, std::hash is equal on all hosts. Each epoch numbers its reservations anew.
  clone_index_ = std::hash<std::string>()(absl::StrCat(fork_id_, "/", request.header().epoch())) +
                 request.reservation_id();
  if (context_.cgroups != nullptr) {
    FF_ASSIGN_OR_RETURN(cgroup_,
                        context_.cgroups->CreateCloneCgroup(fork_id_, image->spec.owner_uid(),
                                                            image->spec.requirements()));
  }
  FF_RETURN_IF_ERROR(SetPipeOwner(log_->GetFd(), GetOwnerUid()));
  Pipe output;
  if (image->spec.stdout_is_result()) {
    FF_ASSIGN_OR_RETURN(output, CreatePipe());
    FF_RETURN_IF_ERROR(SetPipeOwner(output.write_end.Get(), GetOwnerUid()));
    stdout_pipe_ = std::move(output.read_end);
    fcntl(stdout_pipe_.Get(), F_SETPIPE_SZ, kStdoutPipeBytes);  // Affects speed only.
  }
  const auto on_paging_failure = [this](const absl::Status& status) {
    // Without a source, every further attempt would block on the same pages.
    const bool is_source_lost = absl::IsUnavailable(status);
    RecordFailure(is_source_lost ? DescribeSourceLoss(status)
                                 : AttemptOutcome{DescribePagingFailure(status)});
  };
  return process_->RestoreImage(
      std::move(image),
      {.stdout_fd = output.write_end.IsValid() ? output.write_end.Get() : log_->GetFd(),
       .stderr_fd = log_->GetFd(),
       .deadline = deadline,
       .cgroup = cgroup_.get(),
       .socket_path = context_.config.GetGuestSocketPath(),
       .on_paging_failure = on_paging_failure,
       .process_id_index = {clone_index_}},
      request.resume_pages());
}

void CloneAttempt::AssignMember(std::shared_ptr<LocalMember> member) {
  const absl::MutexLock lock(&mutex_);
  member_ = std::move(member);
}

std::shared_ptr<LocalMember> CloneAttempt::GetMember() const {
  const absl::MutexLock lock(&mutex_);
  return member_;
}

void CloneAttempt::ReleaseProcess() {
  started_unix_us_ = GetUnixMicroseconds();
  const MemberIdentity& identity = GetMember()->GetIdentity();
  const ForkGrantReply reply = MakeForkGrantReply(identity, context_.config);
  RecordLayerOwner(process_->GetView().layers, fork_id_, identity.member_id, identity.attempt);
  absl::Status status = process_->ReleaseThreads(std::as_bytes(std::span(&reply, 1)));
  status.Update(log_->AssignAttempt(identity.member_id, identity.attempt));
  if (!status.ok()) Kill({absl::StrCat("release failed: ", status.message())});
}

absl::StatusOr<std::shared_ptr<TaskProcess>> CloneAttempt::StartTaskProcess(int stdout_fd,
                                                                            int channel_fd,
                                                                            uint32_t file_flags) {
  auto task_process = RestoreTaskProcess(stdout_fd, file_flags);
  // A pause of the host aborts a restore, which has had no effect yet.
  for (int try_count = 1; try_count < kMaxRestoreTries && absl::IsAborted(task_process.status());
       ++try_count) {
    task_process = RestoreTaskProcess(stdout_fd, file_flags);
  }
  FF_RETURN_IF_ERROR(task_process.status());
  const ForkGrantReply reply = MakeForkGrantReply(GetMember()->GetIdentity(), context_.config);
  FF_RETURN_IF_ERROR((*task_process)
                         ->GetProcess()
                         .ReleaseThreads(std::as_bytes(std::span(&reply, 1)), channel_fd));
  (*task_process)->MarkReleased();
  return task_process;
}

absl::StatusOr<std::shared_ptr<TaskProcess>> CloneAttempt::RestoreTaskProcess(int stdout_fd,
                                                                              uint32_t file_flags) {
  FF_ASSIGN_OR_RETURN(std::shared_ptr<TaskProcess> task_process, task_processes_.CreateProcess());
  const auto on_paging_failure = [this, &process = *task_process](const absl::Status& status) {
    if (absl::IsUnavailable(status)) Kill(DescribeSourceLoss(status));
    process.RecordFailure(MakeGuestError(ECHILD, DescribePagingFailure(status)));
  };
  task_process->SetFileFlags(file_flags);
  RestoredProcess& process = task_process->GetProcess();
  FF_RETURN_IF_ERROR(process.RestoreImage(
      image_, {.stdout_fd = stdout_fd,
               .stderr_fd = log_->GetFd(),
               .deadline = Clock::now() + kTaskRestoreTimeout,
               .cgroup = cgroup_.get(),
               .socket_path = context_.config.GetGuestSocketPath(),
               .on_paging_failure = on_paging_failure,
               .has_private_writes = (file_flags & task_files::kPrivateWrites) != 0,
               .process_id_index = {clone_index_, ++last_process_index_}}));
  return task_process;
}

std::shared_ptr<void> CloneAttempt::WaitAndRecordExit(const std::function<void()>& on_hold) {
  GetMetrics().running_clones.Increment();
  AttemptOutcome outcome = WaitForOutcome();
  if (outcome.is_retriable)
    outcome.failure_reason = process_->ExplainFailure(outcome.failure_reason);
  const uid_t owner_uid = GetMember()->GetView().GetState()->record.owner_uid();
  GetMetrics()
      .clone_cpu_seconds.Add({{"uid", absl::StrCat(owner_uid)}})
      .Increment(static_cast<double>(MeasureUsage().cpu_us()) / 1e6);
  task_processes_.KillProcesses();
  GetMember()->CancelCommit();
  if (outcome.is_source_timeout) {
    outcome.is_retriable =
        HasResponsiveStandby(context_, *GetMember()->GetView().GetState(),
                             /*includes_parent=*/!image_->generation->HasServerReportedMiss());
  }
  const MemberIdentity& identity = GetMember()->GetIdentity();
  spdlog::log(outcome.failure_reason.empty() ? spdlog::level::debug : spdlog::level::warn,
              "fork_id={} clone_id={} attempt={} ended: {}", identity.fork_id, identity.member_id,
              identity.attempt,
              outcome.failure_reason.empty() ? "success" : outcome.failure_reason);

  WaitForNamespaceHolds(outcome, on_hold);
  const std::string file_note = KeepWrittenFiles(outcome);
  process_->KillNamespace();
  log_->FinishLog(file_note);
  std::shared_ptr<void> exit_note = context_.admission.RecordExitedClone();
  RecordOutcome(outcome, /*has_exited=*/true);
  GetMetrics().running_clones.Decrement();
  return exit_note;
}

// Returns a line for the log.
std::string CloneAttempt::KeepWrittenFiles(AttemptOutcome& outcome) {
  const ProcessView& view = process_->GetView();
  if (view.plan.empty()) return "";
  process_->KillAndWaitForSignals();
  const MemberIdentity& identity = GetMember()->GetIdentity();
  const absl::StatusOr<std::string> line = ArchiveWrittenFiles(
      view.layers, context_.data_directory, fork_id_, identity.member_id, identity.attempt);
  if (line.ok()) return *line;
  const std::string reason =
      absl::StrCat("cannot keep the files that the clone has written: ", line.status().message());
  if (outcome.failure_reason.empty()) outcome = {reason};
  return absl::StrCat("[flockfork: ", reason, "]\n");
}

// The member's outcome does not wait for the holds.
void CloneAttempt::WaitForNamespaceHolds(const AttemptOutcome& outcome,
                                         const std::function<void()>& on_hold) {
  {
    const absl::MutexLock lock(&mutex_);
    if (!IsNamespaceHeld()) return;
  }
  // Once another attempt has replaced this one, the fork can end and its memory servers leave,
  // while the snapshot of a nested fork still faults on its pages.
  if (!outcome.failure_reason.empty()) {
    const auto is_needed = [this] {
      const absl::MutexLock lock(&mutex_);
      return IsNamespaceHeld();
    };
    const absl::Status status =
        FetchImage(*image_, process_->GetServedFileIndexes(), context_.data_directory, is_needed);
    if (!status.ok() && is_needed()) {
      spdlog::warn("fork_id={} cannot keep the image for a nested fork: {}", fork_id_,
                   status.ToString());
    }
  }
  on_hold();
  RecordOutcome(outcome, /*has_exited=*/false);
  const absl::MutexLock lock(&mutex_);
  while (IsNamespaceHeld()) changed_.WaitUntil(mutex_, TimePoint::max());
}

ProcessUsage CloneAttempt::MeasureProcesses() {
  ProcessUsage total = task_processes_.MeasureUsage();
  total.private_bytes += process_->MeasureUsage().private_bytes;
  const ProcessUsage peak = process_->GetPeakUsage();
  return {total.cpu_us + peak.cpu_us, std::max(total.private_bytes, peak.private_bytes)};
}

proto::ResourceUsage CloneAttempt::MeasureUsage() {
  const ProcessUsage current = cgroup_ != nullptr ? cgroup_->MeasureUsage() : MeasureProcesses();
  const absl::MutexLock lock(&mutex_);
  usage_.set_cpu_us(std::max(usage_.cpu_us(), current.cpu_us));
  usage_.set_peak_memory_bytes(std::max(usage_.peak_memory_bytes(), current.private_bytes));
  return usage_;
}

AttemptOutcome CloneAttempt::WaitForOutcome() {
  // Output streams to its replicas while the clone runs, and enters the ledger only after the exit.
  std::future<absl::StatusOr<proto::ResultRecord>> stored_output;
  if (stdout_pipe_.IsValid()) {
    stored_output = std::async(std::launch::async, [this] {
      auto result =
          GetMember()->StoreResult(std::bind_front(&CloneAttempt::ReadStandardOutput, this));
      if (!result.ok() && !absl::IsCancelled(result.status())) {
        Kill({absl::StrCat("storing standard output failed: ", result.status().message())});
      }
      return result;
    });
  }

  SampleUntilExit(
      [this](Duration interval) { return process_->PollForExit(Clock::now() + interval); },
      [this] { MeasureUsage(); });
  std::string reason = GetFailureReason(process_->WaitForExit());
  if (const bool is_task_crash = RunExitHandler(process_->ExplainFailure(reason));
      !reason.empty()) {
    KillExceptSnapshots({.failure_reason = std::move(reason), .is_task_crash = is_task_crash});
  } else if (!stored_output.valid()) {
    if (GetMember()->HasCommitted() || VerifyWrittenFiles().ok()) return {};
  } else {
    const auto result = stored_output.get();
    // Descendants can read inherited files and write output after the clone's exit.
    absl::Status status = result.ok() ? process_->VerifyInheritedState() : result.status();
    if (status.ok()) status = VerifyWrittenFiles();
    if (status.ok()) status = GetMember()->RecordResult(*result, /*is_fresh=*/false);
    if (status.ok()) return {};
    Kill({absl::StrCat("committing standard output failed: ", status.message())});
  }
  const absl::MutexLock lock(&mutex_);
  return kill_outcome_.value_or(AttemptOutcome{kKilledReason});
}

bool CloneAttempt::SetExitHandler(ExitHandler handler) {
  const absl::MutexLock lock(&mutex_);
  if (!has_exited_) exit_handler_ = std::move(handler);
  return !has_exited_;
}

bool CloneAttempt::RunExitHandler(const std::string& failure_reason) {
  absl::ReleasableMutexLock lock(&mutex_);
  has_exited_ = true;
  const ExitHandler handler = std::exchange(exit_handler_, nullptr);
  const bool is_killed_by_daemon = kill_outcome_.has_value();
  lock.Release();
  return handler && handler(is_killed_by_daemon ? "" : failure_reason);
}

absl::StatusOr<size_t> CloneAttempt::ReadStandardOutput(std::span<std::byte> buffer) {
  const ssize_t size_bytes =
      TEMP_FAILURE_RETRY(read(stdout_pipe_.Get(), buffer.data(), buffer.size()));
  if (size_bytes < 0) return MakeErrnoError("reading the clone's standard output failed");
  return size_bytes;
}

void CloneAttempt::RecordOutcome(const AttemptOutcome& outcome, bool has_exited) {
  const MemberIdentity& identity = GetMember()->GetIdentity();
  const proto::PagingSummary paging = process_->GetMemory().GetSummary();
  const proto::ResourceUsage usage = MeasureUsage();
  const auto end_attempt = [&](const proto::ForkRecord& fork, proto::MemberRecord& member) {
    if (member.attempt() != identity.attempt || member.has_exited()) return false;
    member.set_started_unix_us(started_unix_us_);
    *member.mutable_paging() = paging;
    *member.mutable_usage() = usage;
    EndAttempt(fork, outcome, GetUnixMicroseconds(), member);
    member.set_is_result_ruled_out(IsFinal(member) && !member.has_result() &&
                                   !GetMember()->HasCommitted());
    if (!has_exited) member.set_has_exited(false);
    return true;
  };
  while (absl::IsUnavailable(GetMember()->UpdateRecord(end_attempt, GetStoreDeadline()))) {
  }
}

void CloneAttempt::Kill(AttemptOutcome outcome) {
  RecordFailure(std::move(outcome));
  process_->KillNamespace();
}

absl::Status CloneAttempt::VerifyWrittenFiles() {
  absl::Status status = CheckWritesToSharedMounts(process_->GetView());
  if (!status.ok()) Kill({std::string(status.message()), /*is_retriable=*/false});
  return status;
}

void CloneAttempt::KillExceptSnapshots(AttemptOutcome outcome, bool is_fork_killed) {
  absl::ReleasableMutexLock lock(&mutex_);
  if (!IsNamespaceHeld() || (!is_fork_killed && !has_exited_ && !member_->HasCommitted())) {
    lock.Release();
    Kill(std::move(outcome));
    return;
  }
  if (std::exchange(spares_snapshots_, true)) return;
  kill_outcome_ = std::move(outcome);
  member_->CancelCommit();
  lock.Release();
  process_->KillExceptSnapshots();
}

// Precedes the kill that closes the pipe, so that truncated output is never taken for complete.
void CloneAttempt::RecordFailure(AttemptOutcome outcome) {
  const absl::MutexLock lock(&mutex_);
  spares_snapshots_ = false;
  if (!kill_outcome_) kill_outcome_ = std::move(outcome);
  changed_.NotifyAll();
  if (member_ != nullptr) member_->CancelCommit();
}

std::shared_ptr<void> CloneAttempt::HoldNamespace() {
  const absl::MutexLock lock(&mutex_);
  ++hold_count_;
  return {nullptr, [self = shared_from_this()](void*) {
            const absl::MutexLock release_lock(&self->mutex_);
            --self->hold_count_;
            self->changed_.NotifyAll();
          }};
}

}  // namespace flockfork
