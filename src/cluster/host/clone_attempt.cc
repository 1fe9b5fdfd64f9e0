#include "cluster/host/clone_attempt.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <future>

#include "base/procfs.h"
#include "base/status.h"
#include "cluster/host/fork_grant.h"
#include "cluster/start_priority.h"
#include "metrics/metrics.h"
#include "store/fork_store.h"

namespace flockfork {
namespace {

constexpr int kStdoutPipeBytes = 1 << 20;
// A released clone needs about this long to return from ff_fork.
constexpr Duration kReturnFromForkDuration = 10ms;
constexpr Duration kExitCheckInterval = 20ms;

}  // namespace

absl::StatusOr<std::shared_ptr<CloneAttempt>> CloneAttempt::CreateShell(
    const ClusterContext& context, const std::string& fork_id) {
  // Not kept until Restore: a reserved host would run other forks' page delivery ahead of the hosts
  // that this fork still waits for.
  const SessionPriorityBoost boost(kCloneHostNiceValue);
  FF_ASSIGN_OR_RETURN(
      auto log, CloneLog::Create(context.data_directory, fork_id, context.config.max_log_bytes));
  FF_ASSIGN_OR_RETURN(auto process, CloneProcess::CreateShell());
  return std::make_shared<CloneAttempt>(context, std::move(process), std::move(log));
}

CloneAttempt::CloneAttempt(const ClusterContext& context, std::unique_ptr<CloneProcess> process,
                           std::unique_ptr<CloneLog> log)
    : context_(context), log_(std::move(log)), process_(std::move(process)) {}

CloneAttempt::~CloneAttempt() { process_->Kill(); }

absl::Status CloneAttempt::Restore(std::shared_ptr<const ForkImage> image,
                                   const std::string& resume_pages, TimePoint deadline) {
  daemon_boost_.emplace(kCloneHostNiceValue);
  image_ = std::move(image);
  UniqueFd stdout_writer;
  if (image_->spec.stdout_is_result()) {
    std::array<int, 2> fds{};
    if (pipe2(fds.data(), O_CLOEXEC) != 0)
      return MakeErrnoError("pipe2 for standard output failed");
    stdout_pipe_.Reset(fds[0]);
    stdout_writer.Reset(fds[1]);
    fcntl(stdout_pipe_.Get(), F_SETPIPE_SZ, kStdoutPipeBytes);  // Affects speed only.
  }

  const auto on_paging_failure = [this](const absl::Status& status) {
    // Without a source, every further attempt would block on the same pages.
    const bool is_source_lost = absl::IsUnavailable(status);
    Kill({absl::StrCat(is_source_lost ? "" : "paging failed: ", status.message()),
          /*is_retriable=*/!is_source_lost});
  };
  const auto attach_pager = [&](CloneUserfaultfds userfaultfds, pid_t pid,
                                int kill_pidfd) -> absl::Status {
    clone_priority_.emplace(pid).SetNiceValue(kCloneHostNiceValue);
    FF_ASSIGN_OR_RETURN(memory_, image_->generation->AttachClone(std::move(userfaultfds), pid,
                                                                 kill_pidfd, on_paging_failure));
    return resume_pages.empty() ? absl::OkStatus() : memory_->InstallResumePages(resume_pages);
  };
  FF_RETURN_IF_ERROR(process_->Restore({
      .descriptor = image_->descriptor,
      .stdout_fd = stdout_writer.IsValid() ? stdout_writer.Get() : log_->GetFd(),
      .stderr_fd = log_->GetFd(),
      .deadline = deadline,
      .attach_pager = attach_pager,
      .served_files = image_->generation,
      .on_read_failure = on_paging_failure,
      .needs_splice_helper = image_->generation->NeedsSpliceHelper(),
  }));
  FF_ASSIGN_OR_RETURN(const std::vector<ino_t> namespaces, ListPidNamespaces(GetPid()));
  pid_namespace_inode_ = namespaces.front();
  // Without resume pages, the clone's report has already shown that pages arrive.
  return resume_pages.empty() ? absl::OkStatus() : WaitForServer(deadline);
}

absl::Status CloneAttempt::WaitForServer(TimePoint deadline) {
  while (!memory_->WaitForServer(kExitCheckInterval)) {
    if (process_->HasExited()) return absl::AbortedError("the clone was killed");
    if (Clock::now() >= deadline) {
      return absl::DeadlineExceededError("the memory server does not answer; check page_port");
    }
  }
  return absl::OkStatus();
}

void CloneAttempt::Release(std::shared_ptr<LocalMember> member) {
  {
    const std::lock_guard lock(mutex_);
    member_ = std::move(member);
  }
  release_time_ = Clock::now();
  started_unix_us_ = GetUnixMicroseconds();
  const MemberIdentity& identity = member_->GetIdentity();
  const ForkGrantReply reply = MakeForkGrantReply(identity, context_.config);
  absl::Status status = process_->Release(std::as_bytes(std::span(&reply, 1)));
  status.Update(log_->Assign(identity.member_id, identity.attempt));
  if (!status.ok()) Kill({absl::StrCat("release failed: ", status.message())});
}

void CloneAttempt::EndPriorityBoostIfDue() {
  if (!daemon_boost_ || Clock::now() < release_time_ + kReturnFromForkDuration) return;
  clone_priority_->SetNiceValue(0);
  clone_priority_.reset();
  running_scope_.emplace();
  daemon_boost_.reset();
}

void CloneAttempt::Supervise() {
  GetMetrics().running_clones.Increment();
  const AttemptOutcome outcome = WaitForOutcome();
  member_->CancelCommit();
  const MemberIdentity& identity = member_->GetIdentity();
  spdlog::log(outcome.failure_reason.empty() ? spdlog::level::debug : spdlog::level::warn,
              "fork_id={} clone_id={} attempt={} ended: {}", identity.fork_id, identity.member_id,
              identity.attempt,
              outcome.failure_reason.empty() ? "success" : outcome.failure_reason);

  std::unique_lock lock(mutex_);
  const auto is_unheld = [this] { return hold_count_ == 0 || kill_outcome_.has_value(); };
  if (!is_unheld()) {
    lock.unlock();
    RecordOutcome(outcome, /*has_exited=*/false);
    lock.lock();
    changed_.wait(lock, is_unheld);
  }
  lock.unlock();
  memory_->FinishCaching();
  process_->Kill();
  log_->Finish();
  RecordOutcome(outcome, /*has_exited=*/true);
  GetMetrics().running_clones.Decrement();
}

AttemptOutcome CloneAttempt::WaitForOutcome() {
  // Output streams to its replicas while the clone runs, and enters the ledger only after the exit.
  std::future<absl::StatusOr<proto::ResultRecord>> stored_output;
  if (stdout_pipe_.IsValid()) {
    stored_output = std::async(std::launch::async, [this] {
      auto result = member_->StoreResult(std::bind_front(&CloneAttempt::ReadStandardOutput, this));
      if (!result.ok() && !absl::IsCancelled(result.status())) {
        Kill({absl::StrCat("storing standard output failed: ", result.status().message())});
      }
      return result;
    });
  }

  if (std::string reason = DescribeWaitStatus(process_->WaitForExit()); !reason.empty()) {
    Kill({std::move(reason)});
  } else if (!stored_output.valid()) {
    return {};
  } else {
    const auto result = stored_output.get();
    const absl::Status status = result.ok() ? member_->RecordResult(*result) : result.status();
    if (status.ok()) return {};
    Kill({absl::StrCat("committing standard output failed: ", status.message())});
  }
  const std::lock_guard lock(mutex_);
  return kill_outcome_.value_or(AttemptOutcome{kKilledReason});
}

absl::StatusOr<size_t> CloneAttempt::ReadStandardOutput(std::span<std::byte> buffer) {
  const ssize_t size_bytes =
      TEMP_FAILURE_RETRY(read(stdout_pipe_.Get(), buffer.data(), buffer.size()));
  if (size_bytes < 0) return MakeErrnoError("reading the clone's standard output failed");
  return size_bytes;
}

void CloneAttempt::RecordOutcome(const AttemptOutcome& outcome, bool has_exited) {
  const MemberIdentity& identity = member_->GetIdentity();
  const proto::PagingSummary paging = memory_->GetSummary();
  const auto end_attempt = [&](const proto::ForkRecord& fork, proto::MemberRecord& member) {
    if (member.attempt() != identity.attempt || member.has_exited()) return false;
    member.set_started_unix_us(started_unix_us_);
    *member.mutable_paging() = paging;
    EndAttempt(fork, outcome, GetUnixMicroseconds(), member);
    member.set_is_result_ruled_out(IsFinal(member) && !member.has_result() &&
                                   !member_->HasCommitted());
    if (!has_exited) member.set_has_exited(false);
    return true;
  };
  while (absl::IsUnavailable(member_->UpdateRecord(end_attempt, GetStoreDeadline()))) {
  }
}

void CloneAttempt::Kill(AttemptOutcome outcome) {
  {
    const std::lock_guard lock(mutex_);
    if (!kill_outcome_) kill_outcome_ = std::move(outcome);
    changed_.notify_all();
    // Before the kill closes the pipe, so that truncated output is never taken for complete.
    if (member_ != nullptr) member_->CancelCommit();
  }
  process_->Kill();
}

bool CloneAttempt::ContainsProcess(pid_t pid) const {
  const auto namespaces = ListPidNamespaces(pid);
  return namespaces.ok() && std::ranges::count(*namespaces, pid_namespace_inode_) > 0;
}

std::shared_ptr<void> CloneAttempt::HoldNamespace() {
  const std::lock_guard lock(mutex_);
  ++hold_count_;
  return {nullptr, [self = shared_from_this()](void*) {
            const std::lock_guard release_lock(self->mutex_);
            --self->hold_count_;
            self->changed_.notify_all();
          }};
}

}  // namespace flockfork
