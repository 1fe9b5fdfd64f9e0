// One attempt of a clone on this host, from its empty shell to the record of its exit.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>

#include "cluster/cluster_context.h"
#include "cluster/fork_image.h"
#include "cluster/member/local_member.h"
#include "cluster/member/member_rules.h"
#include "cluster/start_priority.h"
#include "restore/clone_process.h"
#include "results/clone_log.h"

namespace flockfork {

// Restore, Release and Supervise are called once each, in this order. The other methods are
// thread-safe, and valid after Release; Kill is valid at any time.
class CloneAttempt : public std::enable_shared_from_this<CloneAttempt> {
 public:
  static absl::StatusOr<std::shared_ptr<CloneAttempt>> CreateShell(const ClusterContext& context,
                                                                   const std::string& fork_id);
  CloneAttempt(const ClusterContext& context, std::unique_ptr<CloneProcess> process,
               std::unique_ptr<CloneLog> log);
  ~CloneAttempt();

  // Succeeds only if the page transport works on this host. `resume_pages` may be empty.
  absl::Status Restore(std::shared_ptr<const ForkImage> image, const std::string& resume_pages,
                       TimePoint deadline);

  // Lets the clone return from ff_fork as `member`. Supervise reports a failure.
  void Release(std::shared_ptr<LocalMember> member);

  // Waits for the exit, commits standard output if that is the result, and records the outcome.
  // Retries the store until it succeeds.
  void Supervise();

  // Ends the raised CPU priority of the clone and of this daemon, unless Release was too recent for
  // ff_fork to have returned. Call it periodically after Release. Not thread-safe.
  void EndPriorityBoostIfDue();
  bool IsPriorityBoosted() const { return daemon_boost_.has_value(); }

  // Ends the processes. The first reason given becomes the attempt's outcome.
  void Kill(AttemptOutcome outcome);

  const std::shared_ptr<LocalMember>& GetMember() const { return member_; }
  CloneMemory& GetMemory() const { return *memory_; }
  pid_t GetPid() const { return process_->GetPid(); }
  // True if `pid` is the clone or another process in its PID namespace.
  bool ContainsProcess(pid_t pid) const;

  // Keeps the clone's namespace and paging alive after its exit until the result is destroyed. The
  // snapshot of a fork from this clone needs both.
  std::shared_ptr<void> HoldNamespace();

 private:
  absl::Status WaitForServer(TimePoint deadline);
  AttemptOutcome WaitForOutcome();
  absl::StatusOr<size_t> ReadStandardOutput(std::span<std::byte> buffer);
  void RecordOutcome(const AttemptOutcome& outcome, bool has_exited);

  const ClusterContext& context_;
  const std::unique_ptr<CloneLog> log_;
  std::shared_ptr<const ForkImage> image_;
  std::shared_ptr<LocalMember> member_;
  UniqueFd stdout_pipe_;  // The read end, if standard output is the result.
  int64_t started_unix_us_ = 0;
  TimePoint release_time_;
  std::optional<SessionPriorityBoost> daemon_boost_;
  std::optional<RunningCloneScope> running_scope_;
  std::optional<SessionPriority> clone_priority_;
  ino_t pid_namespace_inode_ = 0;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<AttemptOutcome> kill_outcome_;
  int hold_count_ = 0;

  // Last, because their threads use the members above until they are destroyed.
  std::unique_ptr<CloneProcess> process_;
  std::unique_ptr<CloneMemory> memory_;
};

}  // namespace flockfork
