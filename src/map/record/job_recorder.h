#pragma once

#include <absl/functional/function_ref.h>
#include <absl/synchronization/mutex.h>

#include <atomic>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/condition_variable.h"
#include "base/status.h"
#include "base/unique_fd.h"
#include "proto/job_calls.pb.h"
#include "proto/storage.pb.h"

namespace flockfork {

// Whether the `map` that has begun the shared file `destination` still exists, on any host.
// Returns Unimplemented if the file system cannot tell.
absl::StatusOr<bool> IsLockedBySubmitter(const proto::Destination& destination);

// A controller's connection to its job's record. In an attached job, only WaitForCommitPermit
// needs a quorum. In a detached job, each change but RecordProgress returns once it is durable, and
// the process exits instead if the job has been killed or taken over.
//
// It also records the temporary files of OutputFile, so a process has one and never destroys it.
// Thread-safe.
class JobRecorder {
 public:
  // Registers an attached job with the daemon of this host. Starts no thread.
  JobRecorder(std::string admin_socket_path, proto::JobSummary summary);
  // For a controller that a daemon has started, and that it serves on `socket`.
  JobRecorder(UniqueFd socket, const proto::JobRecord& record);

  // Starts a thread that reconnects after a restart of the daemon, and calls `on_kill` if an
  // attached job is killed.
  void StartMonitor(std::function<void()> on_kill);

  const std::string& GetJobId() const { return summary_.job_id(); }
  int GetPriority() const { return summary_.priority(); }
  bool IsDetached() const { return epoch_ != 0; }
  uint64_t GetEpoch() const { return epoch_; }
  // For JobFileClient. All controllers of a job have the same.
  const std::string& GetFileToken() const { return file_token_; }

  // Returns what this or an earlier controller has recorded last.
  std::optional<proto::Destination> GetDestination() const;
  // Must follow each BeginDestination, and precede the first part.
  void RecordDestination(const proto::Destination& destination);
  std::vector<std::string> GetInputVersions() const;
  void RecordInputVersions(const std::vector<std::string>& versions);
  proto::StagedFiles GetStagedFiles() const;
  // Must precede the publication of any of `files`.
  void RecordStagedFiles(const proto::StagedFiles& files);
  // An attached job commits only after its record says that it may. So `kill` needs no fence for
  // one that has not asked. The request precedes the fork, which needs a quorum too.
  void RequestCommitPermit();
  absl::Status WaitForCommitPermit();
  // Must precede CommitDestination.
  void RecordCommit();
  void RecordPublication();
  // Says that the recorded destination and files are deleted, and can never be published.
  void RecordFence();

  // Lets the pool end an attached job without its `map`. The process must have one thread.
  void RecordEarlierFiles(const proto::EarlierFile& output, const proto::EarlierFile& report,
                          const proto::EarlierFile& collection_entry);
  // False if the pool has ended this attached job, or if another process has written its report.
  bool MayReplaceReport(const std::string& path);
  // Must precede the cleanup after `error`. A detached controller exits without one if another
  // host or a later attempt can continue the job: by the error's code, or by the host check.
  void RecordFailure(const absl::Status& error);
  // `check` returns an error if this host has lost the job's files. Call it before the job starts.
  void SetHostCheck(std::function<absl::Status()> check) { check_host_ = std::move(check); }
  // An empty `reason` says that the job's file systems answer again.
  void RecordStall(const std::string& reason);
  // The next update has it, which tells the pool whether a retry has made progress.
  void SetWrittenTaskCount(uint64_t task_count);

  void RecordProgress(const std::string& fork_id, bool has_clones);
  void RecordUsage(uint64_t read_count, uint64_t cpu_us);
  // Makes the daemon start the job on another host, within the limits of job_rules.h.
  [[noreturn]] void ExitForRetry(const absl::Status& error, bool has_live_submitter = false);
  // `message` is the summary, or the cause of the failure.
  void FinishJob(proto::JobSummary::State state, const std::string& message);
  bool IsFinished() const;

 private:
  using Change = absl::FunctionRef<void(proto::JobUpdate&)>;

  // Returns the update's sequence number.
  uint64_t SendUpdate(Change change);
  void StoreUpdate(Change change);
  void WaitUntilStored(uint64_t sequence_number, TimePoint deadline);
  // Waits briefly, so that a healthy pool has the update before its effects.
  void WaitForLastUpdate();
  void RecordTemporaryPath(const std::string& path);
  void SetSubmitterLock(UniqueFd fd);
  void ConnectToPool() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void SendPendingUpdate() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[noreturn]] void ReceiveReplies();

  const std::string admin_socket_path_;
  const proto::JobSummary summary_;
  const uint64_t epoch_ = 0;
  const std::string file_token_;
  std::function<absl::Status()> check_host_ = absl::OkStatus;
  std::atomic<bool> has_recorded_failure_ = false;

  mutable absl::Mutex mutex_;
  ConditionVariable changed_;
  UniqueFd socket_ ABSL_GUARDED_BY(mutex_);  // Only the monitor's thread replaces it.
  UniqueFd submitter_lock_ ABSL_GUARDED_BY(mutex_);
  std::function<void()> on_kill_ ABSL_GUARDED_BY(mutex_);
  bool has_monitor_ ABSL_GUARDED_BY(mutex_) = false;
  proto::JobUpdate update_ ABSL_GUARDED_BY(mutex_);
  uint64_t sent_sequence_number_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t stored_sequence_number_ ABSL_GUARDED_BY(mutex_) = 0;
  // The last update that was stored while the job was not killed, over all connections.
  uint64_t accepted_sequence_number_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t permit_sequence_number_ ABSL_GUARDED_BY(mutex_) = 0;
  int connection_count_ ABSL_GUARDED_BY(mutex_) = 0;  // Without those that the daemon has refused.
  bool is_killed_ ABSL_GUARDED_BY(mutex_) = false;
  bool has_final_record_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
