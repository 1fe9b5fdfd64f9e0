#include "etcd_member/etcd_member.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <thread>

#include "base/subprocess.h"
#include "base/text_file.h"
#include "etcd_member/etcd_leader.h"
#include "etcd_member/etcd_snapshot.h"
#include "etcd_member/member_reporter.h"

namespace flockfork {
namespace {

constexpr Duration kMinRetryInterval = 20ms;
constexpr Duration kMaxRetryInterval = 500ms;
constexpr Duration kMonitorExitTimeout = 10s;
constexpr int kMaxFailedStartCount = 3;
constexpr char kExistingClusterOption[] = "--initial-cluster-state=existing";

// The log monitor of an etcd that has just exited still holds the lock and the report port.
auto RetryUntilMonitorExits(const auto& acquire_resource) {
  const TimePoint deadline = Clock::now() + kMonitorExitTimeout;
  while (true) {
    auto resource = acquire_resource();
    if (resource.ok() || Clock::now() > deadline) return resource;
    std::this_thread::sleep_for(kMinRetryInterval);
  }
}

struct StartPlan {
  std::vector<std::string> arguments = {kExistingClusterOption};
  LogPosition required_entry;  // The member's log is current once it has reached this entry.
  std::string cluster_token;   // Only for a new cluster.
};

class MemberLauncher {
 public:
  MemberLauncher(const DaemonConfig& config, EtcdCluster cluster, UniqueFd listener)
      : cluster_(std::move(cluster)),
        files_(config),
        reporter_(cluster_, files_, std::move(listener)) {}

  // Waits until the member may start, and returns the options with which etcd joins its cluster.
  absl::StatusOr<std::vector<std::string>> PrepareStart() {
    UpdateReport();
    FF_RETURN_IF_ERROR(reporter_.StartServer());
    std::string previous_message;
    for (Duration delay = kMinRetryInterval;; delay = std::min(2 * delay, kMaxRetryInterval)) {
      const absl::StatusOr<StartPlan> plan = PlanStart();
      if (plan.ok()) {
        FF_RETURN_IF_ERROR(RecordStart(*plan));
        return plan->arguments;
      }
      lock_.Reset();
      const std::string message = DescribeWait(plan.status());
      if (cluster_.members.size() == 1 && report_.log.cluster_id == 0 && report_.init_id == 0) {
        return absl::FailedPreconditionError(message);
      }
      if (std::exchange(previous_message, message) != message) spdlog::warn("{}", message);
      std::this_thread::sleep_for(delay);
    }
  }

 private:
  void UpdateReport() {
    const std::string identity = files_.GetDirectoryIdentity();
    // The member's disk has been mounted since the start.
    if (std::exchange(directory_identity_, identity) != identity && files_.IsOriginalDirectory()) {
      initial_log_.reset();
    }
    const LogState log = EtcdLog(files_.GetMemberDirectory()).ReadNewRecords();
    if (!initial_log_.has_value()) initial_log_ = log;
    // Damaged data counts as lost, so that no member waits for this one's log.
    if (log.cluster_id == 0 || (log != intact_log_ && IsDatabaseIntact(files_) &&
                                EtcdLog::IsIntact(files_.GetMemberDirectory()))) {
      intact_log_ = log;
    }
    report_ = files_.CreateReport(log == intact_log_ ? log : LogState());
    if (log != intact_log_) report_.rollback_evidence = "has a damaged database or log";
    // The copy may be incomplete.
    if (log != initial_log_ && !report_.is_current) report_.rollback_evidence = "is a copy";
    reporter_.PublishReport(report_);
  }

  // Returns the reason to wait, or a plan for which the files are prepared and locked.
  absl::StatusOr<StartPlan> PlanStart() {
    UpdateReport();
    absl::Status bootstrap_status;
    if (report_.init_id != 0) {
      absl::StatusOr<StartPlan> plan = JoinNewCluster();
      if (plan.ok()) return plan;
      bootstrap_status = plan.status();
    }
    if (const auto leader = EtcdLeader::FindLeader(cluster_)) return JoinQuorum(*leader);
    FF_RETURN_IF_ERROR(bootstrap_status);
    StartPlan plan;
    if (!report_.is_current) {
      FF_ASSIGN_OR_RETURN(plan.required_entry, CompareLogs());
    }
    FF_RETURN_IF_ERROR(LockMember());
    return plan;
  }

  absl::StatusOr<StartPlan> JoinNewCluster() {
    const auto reports = reporter_.FetchReports();
    FF_RETURN_IF_ERROR(AddContext(reports.status(), "a new cluster needs all of etcd_endpoints"));
    const absl::StatusOr<BootstrapPlan> bootstrap = PlanBootstrap(*reports);
    FF_RETURN_IF_ERROR(bootstrap.status());
    FF_RETURN_IF_ERROR(LockMember());
    if (bootstrap->snapshot_member_index.has_value()) {
      FF_ASSIGN_OR_RETURN(const std::string snapshot,
                          reporter_.FetchSnapshot(*bootstrap->snapshot_member_index));
      FF_RETURN_IF_ERROR(RestoreSnapshot(files_, cluster_, bootstrap->cluster_token, snapshot));
    }
    return StartPlan{.arguments = cluster_.GetBootstrapArguments(bootstrap->cluster_token),
                     .cluster_token = bootstrap->cluster_token};
  }

  absl::StatusOr<StartPlan> JoinQuorum(const EtcdLeader& leader) {
    FF_RETURN_IF_ERROR(LockMember());
    FF_ASSIGN_OR_RETURN(bool can_continue, leader.CanContinueLog(report_.log));
    // Some damage shows only when etcd loads the data.
    can_continue &= files_.ReadFailedStartCount() < kMaxFailedStartCount;
    if (can_continue && leader.MaySendSnapshot(report_.log)) {
      FF_RETURN_IF_ERROR(leader.CheckIsIntact());
    }
    if (can_continue && report_.is_current) return StartPlan{};
    FF_RETURN_IF_ERROR(leader.CommitBarrier());
    if (can_continue && report_.rollback_evidence.empty()) return StartPlan{};
    // A member that replaces itself discards its data first, so only the operator can have done
    // this.
    FF_ASSIGN_OR_RETURN(
        const bool is_removed,
        leader.HasRemovedMember(EtcdLog(files_.GetMemberDirectory()).ReadNewRecords()));
    if (is_removed) {
      const EtcdMember& self = cluster_.GetSelf();
      return absl::FailedPreconditionError(absl::StrFormat(
          "the other members have removed this one; disable flockfork-store on this host, or add "
          "it again with `etcdctl member add %s --peer-urls %s`",
          self.GetName(), self.GetPeerUrl()));
    }
    FF_RETURN_IF_ERROR(leader.CheckIsIntact());
    files_.DiscardData();
    spdlog::warn("asking the other members to replace this one");
    FF_ASSIGN_OR_RETURN(const std::string members, leader.ReplaceMember(initial_log_->member_id));
    return StartPlan{.arguments = {kExistingClusterOption, "--initial-cluster=" + members}};
  }

  // Returns the entry from which this member's log is current.
  absl::StatusOr<LogPosition> CompareLogs() const {
    const auto reports = reporter_.FetchReports();
    if (!reports.ok()) return MakeMissingReportError(reports.status());
    FF_RETURN_IF_ERROR(CheckLogAllowsStart(*reports, cluster_.self_index));
    return FindNewestEntry(*reports, report_.log.cluster_id);
  }

  absl::Status MakeMissingReportError(const absl::Status& cause) const {
    const bool may_be_current = report_.log.cluster_id != 0 && report_.rollback_evidence.empty();
    return absl::UnavailableError(absl::StrCat(
        cause.message(),
        may_be_current ? ". If that member is lost, and this one's data is not from a backup, run "
                         "`flockfork store confirm`"
                       : ". For a new pool, or to restore the whole cluster, run "
                         "`flockfork store init` on each member's host"));
  }

  absl::Status LockMember() {
    if (lock_.IsValid()) return absl::OkStatus();
    FF_ASSIGN_OR_RETURN(lock_, files_.LockMember());
    return absl::OkStatus();
  }

  absl::Status RecordStart(const StartPlan& plan) {
    FF_RETURN_IF_ERROR(files_.RecordDirectoryIdentity());
    FF_RETURN_IF_ERROR(files_.RemoveFounderMarker());
    files_.WriteFailedStartCount(files_.ReadFailedStartCount() + 1);
    report_.cluster_token = plan.cluster_token;
    if (plan.cluster_token.empty()) {
      report_.init_id = 0;
      std::filesystem::remove(files_.GetSnapshotPath());
    }
    return reporter_.StartLogMonitor(report_, plan.required_entry);
  }

  std::string DescribeWait(const absl::Status& reason) const {
    if (report_.init_id != 0) return absl::StrCat("waiting to join a cluster: ", reason.message());
    std::string state = report_.rollback_evidence;
    if (state.empty()) state = report_.log.cluster_id == 0 ? "has no data" : "has data";
    return absl::StrFormat("%s %s; waiting for a healthy quorum: %s",
                           files_.GetEtcdDirectory().string(), state, reason.message());
  }

  const EtcdCluster cluster_;
  const MemberFiles files_;
  MemberReporter reporter_;
  MemberReport report_;
  std::string directory_identity_;
  std::optional<LogState> initial_log_;
  LogState intact_log_;
  UniqueFd lock_;  // The log monitor inherits it.
};

// A member that waits for a CPU behind clones lets healthy hosts' leases expire. Best effort.
void RaisePriority() {
  constexpr int kEtcdNiceValue = -20;
  setpriority(PRIO_PROCESS, 0, kEtcdNiceValue);
  // With the kernel's automatic grouping, a nice value counts only within its session.
  if (getsid(0) == getpid()) {
    WriteTextFile("/proc/self/autogroup", absl::StrCat(kEtcdNiceValue)).IgnoreError();
  }
}

}  // namespace

absl::Status InitializeEtcdMember(const DaemonConfig& config) {
  FF_RETURN_IF_ERROR(EtcdCluster::Create(config).status());
  const MemberFiles files(config);
  FF_ASSIGN_OR_RETURN(const UniqueFd lock,
                      RetryUntilMonitorExits([&] { return files.LockMember(); }));
  if (std::filesystem::exists(files.GetCorruptionMarkerPath())) {
    return absl::DataLossError(absl::StrFormat(
        "%s is damaged: it has differed from the other members' data. Move it away to use theirs, "
        "or delete %s if no other copy exists",
        files.GetEtcdDirectory().string(), files.GetCorruptionMarkerPath().string()));
  }
  int64_t snapshot_revision = 0;
  if (files.HasWriteAheadLog()) {
    FF_RETURN_IF_ERROR(files.RemoveFounderMarker());
    FF_ASSIGN_OR_RETURN(snapshot_revision, CreateSnapshot(files));
  } else {
    FF_RETURN_IF_ERROR(files.RecordDirectoryIdentity());
    files.DiscardData();
  }
  const LogState log = EtcdLog(files.GetMemberDirectory()).ReadNewRecords();
  return files.WriteFounderMarker(snapshot_revision,
                                  log.is_restored_snapshot ? 0 : log.last_entry.term);
}

absl::Status ConfirmEtcdMember(const DaemonConfig& config) {
  FF_RETURN_IF_ERROR(EtcdCluster::Create(config).status());
  const MemberFiles files(config);
  const LogState log = EtcdLog(files.GetMemberDirectory()).ReadNewRecords();
  const MemberReport report = files.CreateReport(log);
  if (report.is_current && report.init_id == 0) return absl::OkStatus();
  if (log.cluster_id == 0 || !report.rollback_evidence.empty()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s %s. Start the other members, or restore the whole cluster with `flockfork store init`",
        files.GetEtcdDirectory().string(),
        log.cluster_id == 0 ? "has no data" : report.rollback_evidence));
  }
  FF_ASSIGN_OR_RETURN(const UniqueFd lock,
                      RetryUntilMonitorExits([&] { return files.LockMember(); }));
  FF_RETURN_IF_ERROR(files.RemoveFounderMarker());
  return files.RecordCurrentLog({log, log.last_entry});
}

absl::Status ExecuteEtcdMember(const DaemonConfig& config) {
  FF_ASSIGN_OR_RETURN(const EtcdCluster cluster, EtcdCluster::Create(config));
  FF_ASSIGN_OR_RETURN(const std::filesystem::path program, FindProgram("etcd"));
  const EtcdMember& self = cluster.GetSelf();
  FF_ASSIGN_OR_RETURN(UniqueFd listener, RetryUntilMonitorExits([&] {
                        return CreateListener(self.GetReportEndpoint());
                      }));
  signal(SIGPIPE, SIG_IGN);
  RaisePriority();
  MemberLauncher launcher(config, cluster, std::move(listener));
  FF_ASSIGN_OR_RETURN(std::vector<std::string> command, launcher.PrepareStart());
  command.insert(
      command.begin(),
      {program.string(), "--name=" + self.GetName(),
       "--data-dir=" + MemberFiles(config).GetEtcdDirectory().string(),
       "--listen-client-urls=" + self.GetClientUrl(),
       "--advertise-client-urls=" + self.GetClientUrl(), "--listen-peer-urls=" + self.GetPeerUrl(),
       "--initial-advertise-peer-urls=" + self.GetPeerUrl(),
       // A member that returns from a partition must not depose a healthy leader.
       "--pre-vote=true",
       // The check refuses to add a member again while another one of five is down.
       "--strict-reconfig-check=false",
       // The default keeps 100,000 log entries in memory.
       "--snapshot-count=10000", "--enable-grpc-gateway=false", "--logger=zap"});
  for (const std::string prefix : {"--", "--peer-"}) {
    command.insert(command.end(), {prefix + "client-cert-auth=true",
                                   prefix + "trusted-ca-file=" + config.tls.ca_path.string(),
                                   prefix + "cert-file=" + config.tls.certificate_path.string(),
                                   prefix + "key-file=" + config.tls.key_path.string()});
  }
  return ExecuteProgram(command);
}

}  // namespace flockfork
