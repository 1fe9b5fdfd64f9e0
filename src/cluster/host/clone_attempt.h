// One attempt of a clone on this host, from its empty namespaces to the record of its exit.
#pragma once

#include <absl/synchronization/mutex.h>

#include <memory>
#include <optional>

#include "base/condition_variable.h"
#include "base/fd_wait.h"
#include "cluster/cluster_context.h"
#include "cluster/file_guard/temporary_names.h"
#include "cluster/host/clone_freezer.h"
#include "cluster/host/restored_process.h"
#include "cluster/host/task_process.h"
#include "cluster/member/local_member.h"
#include "cluster/member/member_rules.h"
#include "results/clone_log.h"

namespace flockfork {

// A RestoredProcess that is a member of its fork, and so has a log, a result and a record.
//
// RestoreProcess, AssignMember, ReleaseProcess and WaitAndRecordExit are called once each, in this
// order. The other methods are thread-safe, and valid after AssignMember; Kill is at any time.
class CloneAttempt : public std::enable_shared_from_this<CloneAttempt> {
 public:
  // Creates the log and the namespaces, which do not depend on the image.
  static absl::StatusOr<std::shared_ptr<CloneAttempt>> Create(const ClusterContext& context,
                                                              const std::string& fork_id);
  CloneAttempt(const ClusterContext& context, std::string fork_id,
               std::unique_ptr<RestoredProcess> process, std::unique_ptr<CloneLog> log)
      : context_(context),
        fork_id_(std::move(fork_id)),
        log_(std::move(log)),
        process_(std::move(process)) {}

  // See RestoredProcess::RestoreImage.
  absl::Status RestoreProcess(std::shared_ptr<const ForkImage> image,
                              const proto::RestoreCloneRequest& request, TimePoint deadline);
  void AssignMember(std::shared_ptr<LocalMember> member);
  // Lets the clone return from ff_fork as its member. WaitAndRecordExit reports a failure.
  void ReleaseProcess();
  // Also commits standard output if that is the result. Retries the store until it succeeds.
  // Returns the result of Admission::RecordExitedClone.
  // Calls `on_hold` if the namespace outlives the clone; see HoldNamespace.
  std::shared_ptr<void> WaitAndRecordExit(const std::function<void()>& on_hold);

  // Ends the processes without waiting. The first reason given becomes the attempt's outcome.
  void Kill(AttemptOutcome outcome);
  // The same, but the snapshots of the clone's running forks stay if it has committed or exited, or
  // if `is_fork_killed`.
  void KillExceptSnapshots(AttemptOutcome outcome, bool is_fork_killed = false);
  // Precedes a result or a successful exit. Kills the attempt if CheckWritesToSharedMounts fails.
  absl::Status VerifyWrittenFiles();

  // True if the clone has exited, and no descendant can add to the result in its standard output.
  bool HasCompleteOutput() const {
    const absl::MutexLock lock(&mutex_);
    return has_exited_ && stdout_pipe_.IsValid() &&
           WaitForFdEvents(stdout_pipe_.Get(), POLLHUP, Clock::now());
  }

  // Returns the usage so far, with that of descendants and further processes.
  proto::ResourceUsage MeasureUsage();

  std::shared_ptr<LocalMember> GetMember() const;
  const RestoredProcess& GetProcess() const { return *process_; }
  const proto::TaskSource& GetTaskSource() const { return image_->spec.task_source(); }
  const proto::Descriptor& GetDescriptor() const { return image_->descriptor; }
  uid_t GetOwnerUid() const { return image_->spec.owner_uid(); }

  // Restores and releases a further process, which must not outlive this object. It is killed when
  // the clone ends.
  absl::StatusOr<std::shared_ptr<TaskProcess>> StartTaskProcess(int stdout_fd, int channel_fd,
                                                                uint32_t file_flags);
  std::weak_ptr<CloneCgroup> GetCgroup() const { return cgroup_; }
  const TaskProcessSet& GetTaskProcesses() const { return task_processes_; }
  CloneFreezer& GetFreezer() { return freezer_; }
  TemporaryNames& GetTemporaryNames() { return temporary_names_; }

  // Called after the exit, before it is recorded. `crash_reason` is empty unless the process has
  // failed by itself. Returns true if that crash counts against tasks and not against the clone.
  using ExitHandler = std::function<bool(const std::string& crash_reason)>;
  // Returns false if the process has already exited.
  bool SetExitHandler(ExitHandler handler);

  // Keeps the clone's namespace and paging alive after its exit until the result is destroyed. The
  // snapshot of a fork from this clone needs both.
  std::shared_ptr<void> HoldNamespace();
  // Whether such a hold exists, and no kill has overridden it.
  bool HasNamespaceHold() const {
    const absl::MutexLock lock(&mutex_);
    return IsNamespaceHeld();
  }

 private:
  void RecordFailure(AttemptOutcome outcome);
  ProcessUsage MeasureProcesses();
  absl::StatusOr<std::shared_ptr<TaskProcess>> RestoreTaskProcess(int stdout_fd,
                                                                  uint32_t file_flags);
  AttemptOutcome WaitForOutcome();
  std::string KeepWrittenFiles(AttemptOutcome& outcome);
  bool RunExitHandler(const std::string& failure_reason);
  bool IsNamespaceHeld() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return hold_count_ > 0 && (!kill_outcome_ || spares_snapshots_);
  }
  void WaitForNamespaceHolds(const AttemptOutcome& outcome, const std::function<void()>& on_hold);
  absl::StatusOr<size_t> ReadStandardOutput(std::span<std::byte> buffer);
  void RecordOutcome(const AttemptOutcome& outcome, bool has_exited);

  const ClusterContext& context_;
  const std::string fork_id_;
  const std::unique_ptr<CloneLog> log_;
  UniqueFd stdout_pipe_;  // The read end, if standard output is the result.
  int64_t started_unix_us_ = 0;
  uint64_t clone_index_ = 0;  // As in ProcessIdIndex.
  std::atomic<uint32_t> last_process_index_ = 0;
  std::shared_ptr<const ForkImage> image_;
  std::shared_ptr<CloneCgroup> cgroup_;  // Null if clones have no limits.
  TaskProcessSet task_processes_;
  CloneFreezer freezer_{task_processes_};
  TemporaryNames temporary_names_;

  mutable absl::Mutex mutex_;
  ConditionVariable changed_;
  std::shared_ptr<LocalMember> member_ ABSL_GUARDED_BY(mutex_);
  std::optional<AttemptOutcome> kill_outcome_ ABSL_GUARDED_BY(mutex_);
  proto::ResourceUsage usage_ ABSL_GUARDED_BY(mutex_);
  int hold_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool has_exited_ ABSL_GUARDED_BY(mutex_) = false;
  bool spares_snapshots_ ABSL_GUARDED_BY(mutex_) = false;
  ExitHandler exit_handler_ ABSL_GUARDED_BY(mutex_);

  // Last, because its threads use the members above until it is destroyed.
  const std::unique_ptr<RestoredProcess> process_;
};

}  // namespace flockfork
