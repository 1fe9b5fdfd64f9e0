#include "etcd_member/member_reporter.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <thread>

#include "base/parallel.h"
#include "base/pidfd.h"
#include "base/pipe.h"
#include "base/text_file.h"
#include "etcd_member/corruption_check.h"
#include "etcd_member/etcd_leader.h"

namespace flockfork {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogPosition, term, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogState, cluster_id, member_id, last_entry,
                                   is_restored_snapshot)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberReport, name, log, is_current, rollback_evidence, init_id,
                                   init_revision, init_term, cluster_token)

namespace {

constexpr int kMemberReportVersion = 1;
constexpr timespec kLogPollInterval = {.tv_nsec = 100'000'000};

std::string GetResourcePath(absl::string_view name) {
  return absl::StrCat("/v", kMemberReportVersion, "/", name);
}

// etcd must not write entries that no monitor records. The request outlasts execve(2).
absl::Status RequestKillAtEndOfFile(int pipe_fd) {
  if (fcntl(pipe_fd, F_SETFD, 0) != 0 || fcntl(pipe_fd, F_SETOWN, getpid()) != 0 ||
      fcntl(pipe_fd, F_SETSIG, SIGKILL) != 0 || fcntl(pipe_fd, F_SETFL, O_ASYNC) != 0) {
    return MakeErrnoError("cannot watch the log monitor");
  }
  return absl::OkStatus();
}

// A defragmentation that ends after the receipt of a snapshot renames the old database over that.
// etcd continues with the deleted file, but reads the other one for a backup and at its next start.
bool UsesDeletedDatabase(pid_t etcd_pid) {
  bool has_deleted_database = false;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(absl::StrCat("/proc/", etcd_pid, "/fd"), error),
       end;
       entry != end; entry.increment(error)) {
    const std::string target = read_symlink(entry->path(), error);
    if (target.ends_with("/snap/db")) return false;
    has_deleted_database |= target.ends_with("/snap/db (deleted)");
  }
  return has_deleted_database;
}

// An ordinary replacement of the database looks the same for an instant.
void WaitForDeletedDatabase(pid_t etcd_pid) {
  constexpr int kMinObservationCount = 3;
  for (int observation_count = 0; observation_count < kMinObservationCount;) {
    std::this_thread::sleep_for(1s);
    observation_count = UsesDeletedDatabase(etcd_pid) ? observation_count + 1 : 0;
  }
}

// Returns an error if the other members show that the leader's snapshot may have been damaged.
// etcd stays stopped after an error. Meanwhile it must not help to outvote an intact member.
absl::Status CheckReceivedSnapshot(const EtcdCluster& cluster, int etcd_pidfd) {
  const auto leader = EtcdLeader::FindLeader(cluster);
  if (!leader.has_value() || !leader->HasQuorumWithoutThisMember()) return absl::OkStatus();
  syscall(SYS_pidfd_send_signal, etcd_pidfd, SIGSTOP, nullptr, 0);
  absl::Status status = leader->CheckIsIntact();
  if (absl::IsFailedPrecondition(status) || absl::IsDataLoss(status)) return status;
  syscall(SYS_pidfd_send_signal, etcd_pidfd, SIGCONT, nullptr, 0);
  return absl::OkStatus();
}

}  // namespace

absl::Status MemberReporter::StartServer() {
  FF_ASSIGN_OR_RETURN(server_thread_,
                      StartHttpsServer(cluster_.tls, listener_.Get(),
                                       std::bind_front(&MemberReporter::GetBody, this)));
  return absl::OkStatus();
}

void MemberReporter::PublishReport(MemberReport report) {
  const absl::MutexLock lock(&mutex_);
  report_ = std::move(report);
}

absl::StatusOr<std::string> MemberReporter::GetBody(const std::string& path) {
  if (path == GetResourcePath("snapshot")) {
    return ReadTextFile(files_.GetSnapshotPath(), std::numeric_limits<ssize_t>::max());
  }
  if (path != GetResourcePath("report")) return absl::NotFoundError(path);
  const absl::MutexLock lock(&mutex_);
  return nlohmann::json(report_).dump();
}

absl::StatusOr<std::vector<MemberReport>> MemberReporter::FetchReports() const {
  std::vector<absl::StatusOr<std::string>> bodies(cluster_.members.size());
  RunInParallel(bodies.size(), bodies.size(), [&](size_t index) {
    bodies[index] = FetchBody(cluster_.tls, cluster_.members[index].GetReportEndpoint(),
                              GetResourcePath("report"));
  });
  std::vector<MemberReport> reports;
  for (const absl::StatusOr<std::string>& body : bodies) {
    FF_RETURN_IF_ERROR(body.status());
    reports.push_back(nlohmann::json::parse(*body).get<MemberReport>());
  }
  return reports;
}

absl::StatusOr<std::string> MemberReporter::FetchSnapshot(size_t member_index) const {
  return FetchBody(cluster_.tls, cluster_.members[member_index].GetReportEndpoint(),
                   GetResourcePath("snapshot"));
}

absl::Status MemberReporter::StartLogMonitor(MemberReport report, LogPosition required_entry) {
  const pid_t etcd_pid = getpid();
  FF_ASSIGN_OR_RETURN(const UniqueFd etcd_pidfd, OpenPidfd(etcd_pid));
  const std::string directory_identity = files_.GetDirectoryIdentity();
  server_thread_ = {};  // The child must inherit no lock that another thread holds.
  FF_ASSIGN_OR_RETURN(Pipe monitor_pipe, CreatePipe());
  const pid_t pid = fork();
  if (pid < 0) return MakeErrnoError("cannot fork the log monitor");
  if (pid > 0) return RequestKillAtEndOfFile(monitor_pipe.read_end.Release());

  prctl(PR_SET_NAME, "ff-log-monitor");
  // It has to record the entries that etcd writes during its shutdown.
  for (const int signal_number : {SIGTERM, SIGINT}) signal(signal_number, SIG_IGN);
  // Both a write to the log and etcd's exit send this signal.
  sigset_t wake_signals;
  sigemptyset(&wake_signals);
  sigaddset(&wake_signals, SIGIO);
  sigprocmask(SIG_BLOCK, &wake_signals, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGIO);

  PublishReport(report);
  if (const absl::Status status = StartServer(); !status.ok()) {
    spdlog::error("{}; stopping etcd", std::string(status.message()));
    _exit(EXIT_FAILURE);
  }
  const auto stop_damaged_member = [&](const std::string& damage) {
    spdlog::error("this member's database {}; its next start replaces it", damage);
    WriteTextFile(files_.GetCorruptionMarkerPath(), "").IgnoreError();
    KillProcess(etcd_pidfd.Get());
  };
  std::thread([&] {
    WaitForDeletedDatabase(etcd_pid);
    stop_damaged_member("has been deleted");
  }).detach();
  std::thread([&] {
    while (!RecordMembership(cluster_).ok()) std::this_thread::sleep_for(1s);
  }).detach();
  std::thread([&] {
    while (!FetchRaftStatus(cluster_, cluster_.GetSelf())) std::this_thread::sleep_for(100ms);
    files_.WriteFailedStartCount(0);
    if (cluster_.members.size() <= 2) return;  // The others cannot form a majority.
    WaitForCorruption(cluster_);
    stop_damaged_member("differs from the majority's");
  }).detach();

  EtcdLog log(files_.GetMemberDirectory());
  UniqueFd log_directory;
  LogState recorded_log;
  log.ReadNewRecords();
  int checked_snapshot_count = log.GetReceivedSnapshotCount();
  for (bool has_etcd_exited = false; !has_etcd_exited;) {
    PublishReport(report);
    if (!log_directory.IsValid()) {
      log_directory.Reset(open(log.GetDirectory().c_str(), O_RDONLY | O_CLOEXEC));
      fcntl(log_directory.Get(), F_NOTIFY, DN_MODIFY | DN_MULTISHOT);
    }
    sigtimedwait(&wake_signals, nullptr, &kLogPollInterval);
    has_etcd_exited = HasProcessExited(etcd_pidfd.Get());
    // etcd would keep writing to its open files, which the next start does not see.
    if (files_.GetDirectoryIdentity() != directory_identity) {
      spdlog::error("{} has been replaced; stopping etcd", files_.GetEtcdDirectory().string());
      break;
    }
    report.log = log.ReadNewRecords();
    if (const int count = log.GetReceivedSnapshotCount();
        std::exchange(checked_snapshot_count, count) != count && !has_etcd_exited) {
      if (const auto status = CheckReceivedSnapshot(cluster_, etcd_pidfd.Get()); !status.ok()) {
        stop_damaged_member(absl::StrCat("is a copy of the leader's, but ", status.message()));
      }
    }
    if (report.log == recorded_log || report.log.last_entry < required_entry) continue;
    // etcd makes its entries durable before it writes further ones.
    const absl::Status status = files_.RecordCurrentLog({report.log, recorded_log.last_entry});
    if (!status.ok())
      spdlog::error("cannot record the position of etcd's log: {}", status.ToString());
    recorded_log = report.log;
    report.is_current = true;
    report.rollback_evidence.clear();
  }
  _exit(EXIT_SUCCESS);
}

}  // namespace flockfork
