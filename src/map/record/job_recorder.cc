#include "map/record/job_recorder.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <iostream>
#include <thread>

#include "base/fd_wait.h"
#include "client/framing.h"
#include "client/job_client.h"
#include "job_files/job_file_client.h"
#include "map/record/store_outage.h"
#include "output/cleanup_process.h"
#include "output/output_file.h"
#include "output/output_path.h"
#include "protocol/controller_exit.h"
#include "storage/shared_path.h"
#include "storage/staged_files.h"

namespace flockfork {
namespace {

using proto::JobUpdate;

constexpr Duration kReconnectInterval = 100ms;
// How long an attached job waits for its last update. The daemon continues without it.
constexpr Duration kFinalUpdateTimeout = 1s;

std::string GetSubmitterLockPath(const proto::Destination& destination) {
  return destination.shared_file().staging_directory().path() + "/submitter";
}

UniqueFd LockAsSubmitter(const proto::Destination& destination) {
  UniqueFd fd(
      open(GetSubmitterLockPath(destination).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  struct flock lock {};
  lock.l_type = F_WRLCK;
  // The size tells that the missing lock proves nothing.
  if (fcntl(fd.Get(), F_OFD_SETLK, &lock) != 0) std::ignore = ftruncate(fd.Get(), 1);
  return fd;
}

}  // namespace

absl::StatusOr<bool> IsLockedBySubmitter(const proto::Destination& destination) {
  const std::string path = GetSubmitterLockPath(destination);
  const UniqueFd fd(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!fd.IsValid() && errno == ENOENT) return false;
  struct stat status {};
  if (!fd.IsValid() || fstat(fd.Get(), &status) != 0) {
    const int error_number = errno;
    return MakeFileError(error_number, "cannot open " + path);
  }
  struct flock lock {};
  lock.l_type = F_RDLCK;
  if (status.st_size == 0 && fcntl(fd.Get(), F_OFD_GETLK, &lock) == 0)
    return lock.l_type != F_UNLCK;
  return absl::UnimplementedError("the file system has no locks");
}

JobRecorder::JobRecorder(std::string admin_socket_path, proto::JobSummary summary)
    : admin_socket_path_(std::move(admin_socket_path)),
      summary_(std::move(summary)),
      file_token_(JobFileClient::GenerateToken()) {
  SetTemporaryFileObserver(std::bind_front(&JobRecorder::RecordTemporaryPath, this));
  const absl::MutexLock lock(&mutex_);
  update_.set_sequence_number(1);
  ConnectToPool();
}

JobRecorder::JobRecorder(UniqueFd socket, const proto::JobRecord& record)
    : summary_(record.summary()),
      epoch_(record.epoch()),
      file_token_(record.file_token()),
      socket_(std::move(socket)),
      update_(MakeInitialUpdate(record)) {
  SetTemporaryFileObserver(std::bind_front(&JobRecorder::RecordTemporaryPath, this));
}

void JobRecorder::ConnectToPool() {
  proto::JobCall call;
  call.set_operation(proto::JobCall::ATTACH);
  *call.mutable_summary() = summary_;
  socket_ = StartJobCall(admin_socket_path_, call).value_or(UniqueFd());
  if (socket_.IsValid()) ++connection_count_;
  sent_sequence_number_ = stored_sequence_number_ = 0;
  SendPendingUpdate();
}

void JobRecorder::StartMonitor(std::function<void()> on_kill) {
  const absl::MutexLock lock(&mutex_);
  on_kill_ = std::move(on_kill);
  if (!std::exchange(has_monitor_, true)) std::thread(&JobRecorder::ReceiveReplies, this).detach();
}

void JobRecorder::ReceiveReplies() {
  while (true) {
    mutex_.Lock();
    const int socket_fd = socket_.Get();
    mutex_.Unlock();
    proto::JobReply reply;
    const bool is_open = socket_fd >= 0 && WaitForFdEvents(socket_fd, POLLIN, TimePoint::max()) &&
                         ReceiveFrame(socket_fd, reply, kMaxJobUpdateBytes, 24h).ok() &&
                         !reply.is_last();
    if (IsDetached() && (!is_open || reply.is_killed())) {
      StopDestinationCreation(kControllerExitTimeout);
      _exit(EXIT_FAILURE);
    }
    absl::ReleasableMutexLock lock(&mutex_);
    changed_.NotifyAll();
    if (is_open) {
      stored_sequence_number_ = reply.stored_sequence_number();
      is_killed_ |= reply.is_killed();
      has_final_record_ |= reply.has_final_record();
      if (!is_killed_) {
        accepted_sequence_number_ = std::max(accepted_sequence_number_, stored_sequence_number_);
      }
      SendPendingUpdate();
      const std::function<void()> on_kill = reply.is_killed() ? on_kill_ : [] {};
      lock.Release();
      on_kill();
    } else {
      if (reply.is_last() && reply.error_code() != 0) --connection_count_;
      socket_.Reset();
      lock.Release();
      std::this_thread::sleep_for(kReconnectInterval);
      const absl::MutexLock connect_lock(&mutex_);
      ConnectToPool();
    }
  }
}

// With one update at a time in flight, a paused daemon cannot block the job.
void JobRecorder::SendPendingUpdate() {
  const proto::JobArtifacts& artifacts = update_.artifacts();
  const bool is_urgent = update_.is_final() || artifacts.is_committing() ||
                         artifacts.is_discarding() || !artifacts.staged_files().empty();
  if (!socket_.IsValid() || sent_sequence_number_ == update_.sequence_number() ||
      (stored_sequence_number_ < sent_sequence_number_ && !is_urgent)) {
    return;
  }
  sent_sequence_number_ = update_.sequence_number();
  SendFrame(socket_.Get(), update_).IgnoreError();
}

uint64_t JobRecorder::SendUpdate(Change change) {
  const absl::MutexLock lock(&mutex_);
  if (update_.is_final()) return 0;
  const std::string previous_bytes = update_.SerializeAsString();
  change(update_);
  if (update_.SerializeAsString() != previous_bytes) {
    update_.set_sequence_number(update_.sequence_number() + 1);
  }
  SendPendingUpdate();
  return update_.sequence_number();
}

void JobRecorder::StoreUpdate(Change change) {
  const uint64_t sequence_number = SendUpdate(change);
  if (IsDetached()) WaitUntilStored(sequence_number, TimePoint::max());
}

void JobRecorder::WaitUntilStored(uint64_t sequence_number, TimePoint deadline) {
  const absl::MutexLock lock(&mutex_);
  changed_.WaitUntil(mutex_, deadline, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return stored_sequence_number_ >= sequence_number || !socket_.IsValid();
  });
}

void JobRecorder::WaitForLastUpdate() {
  WaitUntilStored(SendUpdate([](JobUpdate& /*update*/) {}), Clock::now() + kFinalUpdateTimeout);
}

std::optional<proto::Destination> JobRecorder::GetDestination() const {
  const absl::MutexLock lock(&mutex_);
  proto::Destination destination;
  destination.ParseFromString(update_.artifacts().destination());
  return destination.name().empty() ? std::nullopt : std::optional(destination);
}

void JobRecorder::RecordDestination(const proto::Destination& destination) {
  const bool has_new_directory =
      destination.has_shared_file() &&
      GetSubmitterLockPath(destination) !=
          GetSubmitterLockPath(GetDestination().value_or(proto::Destination()));
  if (!IsDetached() && has_new_directory) SetSubmitterLock(LockAsSubmitter(destination));
  StoreUpdate([&](JobUpdate& update) {
    update.mutable_artifacts()->set_destination(destination.SerializeAsString());
  });
  if (!IsDetached()) {
    // The pool must know the directory that it would have to fence.
    const absl::MutexLock lock(&mutex_);
    if (has_new_directory) permit_sequence_number_ = update_.sequence_number();
    return;
  }
  // A successor deletes it from now on, or finishes its commit.
  CancelCleanup(destination.has_s3_upload() ? destination.s3_upload().object_id()
                                            : destination.shared_file().staging_directory().path());
}

std::vector<std::string> JobRecorder::GetInputVersions() const {
  const absl::MutexLock lock(&mutex_);
  return {update_.artifacts().input_versions().begin(), update_.artifacts().input_versions().end()};
}

void JobRecorder::RecordInputVersions(const std::vector<std::string>& versions) {
  StoreUpdate([&](JobUpdate& update) {
    update.mutable_artifacts()->mutable_input_versions()->Assign(versions.begin(), versions.end());
  });
}

proto::StagedFiles JobRecorder::GetStagedFiles() const {
  const absl::MutexLock lock(&mutex_);
  proto::StagedFiles files;
  files.ParseFromString(update_.artifacts().staged_files());
  return files;
}

void JobRecorder::RecordStagedFiles(const proto::StagedFiles& files) {
  const bool has_new_early_file = files.early_files_size() > GetStagedFiles().early_files_size();
  proto::StagedFiles stored = files;
  if (!IsDetached()) {  // The pool has no storage credentials of an attached job.
    stored.clear_uploads();
    stored.clear_index();
    stored.clear_old_indexes();
  }
  StoreUpdate([&](JobUpdate& update) {
    update.mutable_artifacts()->set_staged_files(stored.SerializeAsString());
  });
  if (has_new_early_file) WaitForLastUpdate();
  if (IsDetached()) CancelStagedFileCleanup(files);  // A successor publishes or discards them.
}

void JobRecorder::SetSubmitterLock(UniqueFd fd) {
  const absl::MutexLock lock(&mutex_);
  submitter_lock_ = std::move(fd);
}

void JobRecorder::RequestCommitPermit() {
  if (IsDetached()) return;
  const uint64_t sequence_number =
      SendUpdate([](JobUpdate& update) { update.mutable_artifacts()->set_may_commit(true); });
  const absl::MutexLock lock(&mutex_);
  permit_sequence_number_ = sequence_number;
}

absl::Status JobRecorder::WaitForCommitPermit() {
  const absl::MutexLock lock(&mutex_);
  // Without a connection so far, there is no record, and a later one has the permit.
  const auto is_decided = [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return is_killed_ || accepted_sequence_number_ >= permit_sequence_number_ ||
           connection_count_ == 0;
  };
  changed_.WaitUntil(mutex_, Clock::now() + kFinalUpdateTimeout, is_decided);
  if (!is_decided()) std::cerr << "flockfork: waiting, because the pool has not recorded the job\n";
  changed_.WaitUntil(mutex_, TimePoint::max(), is_decided);
  return is_killed_ ? absl::CancelledError(kJobKillReason) : absl::OkStatus();
}

void JobRecorder::RecordCommit() {
  SetSubmitterLock({});  // On NFS, an open file keeps its directory.
  StoreUpdate([](JobUpdate& update) { update.mutable_artifacts()->set_is_committing(true); });
  if (GetStagedFiles().ByteSizeLong() > 0) WaitForLastUpdate();
}

void JobRecorder::RecordPublication() {
  // Otherwise the final update follows at once.
  if (GetStagedFiles().ByteSizeLong() == 0) return;
  SendUpdate([](JobUpdate& update) { update.mutable_artifacts()->set_is_published(true); });
}

void JobRecorder::RecordFence() {
  StoreUpdate([](JobUpdate& update) {
    if (!update.has_artifacts()) return;
    proto::JobArtifacts& artifacts = *update.mutable_artifacts();
    artifacts.clear_destination();
    artifacts.clear_temporary_paths();
    artifacts.clear_staged_files();
    artifacts.clear_is_committing();
    artifacts.clear_may_commit();
  });
}

void JobRecorder::RecordEarlierFiles(const proto::EarlierFile& output,
                                     const proto::EarlierFile& report,
                                     const proto::EarlierFile& collection_entry) {
  const mode_t mask = umask(0);
  umask(mask);
  SendUpdate([&](JobUpdate& update) {
    *update.mutable_artifacts()->mutable_earlier_output() = output;
    *update.mutable_artifacts()->mutable_earlier_report() = report;
    *update.mutable_artifacts()->mutable_collection_entry() = collection_entry;
    update.mutable_artifacts()->set_umask(mask);
  });
}

bool JobRecorder::MayReplaceReport(const std::string& path) {
  StartMonitor([] {});
  WaitForLastUpdate();
  absl::ReleasableMutexLock lock(&mutex_);
  if (has_final_record_) return false;
  const proto::EarlierFile earlier = update_.artifacts().earlier_report();
  lock.Release();
  if (!earlier.has_path()) return true;
  const std::string version = ReadPathVersion(path);
  return version.empty() || version == earlier.version();
}

void JobRecorder::RecordFailure(const absl::Status& error) {
  if (IsDetached() && !has_recorded_failure_.exchange(true)) {
    // The daemon has executed the command of a newer package, which only this text tells. Its
    // restart ends this process, and a successor continues the job.
    if (absl::StrContains(error.message(), "uses admin protocol version")) {
      std::cerr << absl::StrCat("flockfork: waiting, because ", error.message(), "\n");
      while (true) pause();
    }
    if (absl::IsUnavailable(error) || absl::IsDeadlineExceeded(error) || IsStoreQuotaError(error)) {
      ExitForRetry(error);
    }
    // Any call can fail with any code on a broken mount.
    if (const absl::Status status = absl::IsCancelled(error) ? absl::OkStatus() : check_host_();
        !status.ok()) {
      ExitForRetry(AddContext(status, error.message()));
    }
  }
  SetSubmitterLock({});
  StoreUpdate([&](JobUpdate& update) {
    update.set_state(proto::JobSummary::FAILED);
    if (!IsDetached()) update.mutable_artifacts()->set_is_discarding(true);
    update.set_failure_reason(std::string(error.message().substr(0, kMaxLogTailBytes)));
  });
}

void JobRecorder::RecordStall(const std::string& reason) {
  SendUpdate([&](JobUpdate& update) { update.set_stall_reason(reason); });
}

void JobRecorder::SetWrittenTaskCount(uint64_t task_count) {
  const absl::MutexLock lock(&mutex_);
  if (IsDetached()) update_.set_written_task_count(task_count);
}

void JobRecorder::RecordTemporaryPath(const std::string& path) {
  StoreUpdate([&](JobUpdate& update) { update.mutable_artifacts()->add_temporary_paths(path); });
}

void JobRecorder::RecordProgress(const std::string& fork_id, bool has_clones) {
  SendUpdate([&](JobUpdate& update) {
    update.set_fork_id(fork_id);
    if (has_clones && update.started_unix_us() == 0) {
      update.set_started_unix_us(GetUnixMicroseconds());
    }
  });
}

void JobRecorder::RecordUsage(uint64_t read_count, uint64_t cpu_us) {
  SendUpdate([&](JobUpdate& update) {
    update.set_read_count(read_count);
    update.set_cpu_us(cpu_us);
  });
}

void JobRecorder::ExitForRetry(const absl::Status& error, bool has_live_submitter) {
  std::cerr << absl::StrCat("flockfork: ", error.message(), "\n");
  StoreUpdate([&](JobUpdate& update) {
    update.set_requests_retry(true);
    // No later time helps here. The error can have passed through a worker, which keeps its text.
    if (absl::StrContains(error.message(), "another file on this host")) {
      update.set_retry_cause(JobUpdate::MISMATCH);
    }
    update.set_has_live_submitter(has_live_submitter);
    update.set_failure_reason(std::string(error.message().substr(0, kMaxLogTailBytes)));
  });
  _exit(EXIT_FAILURE);
}

void JobRecorder::FinishJob(proto::JobSummary::State state, const std::string& message) {
  const std::string line = absl::StrCat("flockfork: ", message.substr(0, kMaxLogTailBytes), "\n");
  if (IsDetached()) std::cerr << line;
  StartMonitor([] {});
  const uint64_t sequence_number = SendUpdate([&](JobUpdate& update) {
    update.set_is_final(true);
    update.set_state(state);
    update.set_failure_reason(message.substr(0, kMaxLogTailBytes));
    update.set_log_tail(line);
  });
  WaitUntilStored(sequence_number,
                  IsDetached() ? TimePoint::max() : Clock::now() + kFinalUpdateTimeout);
}

bool JobRecorder::IsFinished() const {
  const absl::MutexLock lock(&mutex_);
  return update_.is_final();
}

}  // namespace flockfork
