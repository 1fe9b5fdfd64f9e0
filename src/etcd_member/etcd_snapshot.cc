#include "etcd_member/etcd_snapshot.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "base/fd_wait.h"
#include "base/pidfd.h"
#include "base/subprocess.h"
#include "base/text_file.h"
#include "etcd_member/job_cluster_key.h"

namespace flockfork {
namespace {

// etcd takes "HOST:PORT" as the socket's name in its working directory.
constexpr char kClientSocketName[] = "client:0";
constexpr char kReplayLogName[] = "log";
constexpr Duration kReplayPollInterval = 100ms;
constexpr Duration kReplayTimeout = 5min;
// Distinguishes the alarm of EtcdLog::CommitAllEntries from those of members, whose IDs are hashes.
constexpr uint64_t kReplayAlarmMemberId = 1;

std::filesystem::path CreateTemporaryDirectory(const MemberFiles& files) {
  std::filesystem::remove_all(files.GetTemporaryDirectory());
  std::filesystem::create_directory(files.GetTemporaryDirectory());
  return files.GetTemporaryDirectory();
}

// Runs the data in `directory` as a cluster of one member that has no certificate and no TCP port.
[[noreturn]] void ExecutePrivateEtcd(const std::filesystem::path& program,
                                     const std::filesystem::path& directory) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (chdir(directory.c_str()) != 0) _exit(EXIT_FAILURE);
  dup2(open(kReplayLogName, O_WRONLY | O_CREAT | O_CLOEXEC, 0600), STDERR_FILENO);
  // A NOSPACE alarm that the replay raises would replace the CORRUPT alarm's effect.
  setenv("ETCD_QUOTA_BACKEND_BYTES", "-1", /*overwrite=*/1);
  ExecuteProgram({program, "--data-dir=.", "--force-new-cluster", "--logger=zap",
                  "--heartbeat-interval=10", "--election-timeout=100",
                  "--enable-grpc-gateway=false", "--listen-peer-urls=unix://peer:0",
                  absl::StrCat("--listen-client-urls=unix://", kClientSocketName),
                  absl::StrCat("--advertise-client-urls=unix://", kClientSocketName)})
      .IgnoreError();
  _exit(EXIT_FAILURE);
}

absl::StatusOr<nlohmann::json> RunEtcdctl(const std::filesystem::path& directory,
                                          std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"env", "--chdir", directory, "etcdctl", "--write-out=json",
                                       absl::StrCat("--endpoints=unix://", kClientSocketName)});
  FF_ASSIGN_OR_RETURN(const std::string output, RunProgram(arguments));
  return nlohmann::json::parse(output, /*cb=*/nullptr, /*allow_exceptions=*/false);
}

// Its read follows the replay. Neither request passes through the log, whose entries etcd skips
// without a reply while the database is ahead of it.
absl::StatusOr<bool> HasActiveAlarm(const std::filesystem::path& directory) {
  FF_RETURN_IF_ERROR(RunEtcdctl(directory, {"get", "/"}).status());
  FF_ASSIGN_OR_RETURN(const nlohmann::json rows, RunEtcdctl(directory, {"endpoint", "status"}));
  return rows.at(0).at("Status").contains("errors");
}

absl::StatusOr<nlohmann::json> ListAlarms(const std::filesystem::path& directory) {
  FF_ASSIGN_OR_RETURN(const bool has_alarm, HasActiveAlarm(directory));
  if (!has_alarm) return nlohmann::json::object();
  return RunEtcdctl(directory, {"alarm", "list"});
}

// Reads the file, which no etcd may have open.
absl::StatusOr<int64_t> ReadDatabaseRevision(const std::filesystem::path& directory) {
  FF_ASSIGN_OR_RETURN(const nlohmann::json status,
                      RunEtcdctl(directory, {"snapshot", "status", "member/snap/db"}));
  return status.at("revision").get<int64_t>();
}

// The new cluster would inherit an alarm.
absl::Status DisarmAlarms(const std::filesystem::path& directory) {
  FF_RETURN_IF_ERROR(RunEtcdctl(directory, {"alarm", "disarm"}).status());
  FF_ASSIGN_OR_RETURN(const bool has_alarm, HasActiveAlarm(directory));
  return has_alarm ? absl::InternalError("etcd has kept an alarm after `etcdctl alarm disarm`")
                   : absl::OkStatus();
}

// Without that key, as in a backup of an earlier release, a daemon takes a restore for an upgrade.
absl::Status AddJobClusterKey(const std::filesystem::path& directory) {
  FF_ASSIGN_OR_RETURN(const nlohmann::json range, RunEtcdctl(directory, {"get", kJobClusterKey}));
  if (range.contains("kvs")) return absl::OkStatus();
  return RunEtcdctl(directory, {"put", kJobClusterKey, "0"}).status();
}

// The private etcd is a leader, so it revokes expired leases, and each revocation would add a
// revision. The alarm rejects them, so the revision is that of the log's last entry at any time.
absl::StatusOr<int64_t> ReadReplayedRevision(const std::filesystem::path& directory,
                                             const nlohmann::json& alarm_list,
                                             int64_t database_revision) {
  constexpr int kCorruptAlarmType = 2;
  bool has_replay_alarm = false;
  for (const nlohmann::json& alarm : alarm_list.value("alarms", nlohmann::json::array())) {
    if (alarm.at("alarm") != kCorruptAlarmType) continue;
    if (alarm.value("memberID", uint64_t{0}) != kReplayAlarmMemberId) {
      return absl::DataLossError(
          "this member's data has etcd's CORRUPT alarm. Move it away to use that of the others");
    }
    has_replay_alarm = true;
  }
  // etcd skips the entries up to the database's index, so the database is ahead of the whole log.
  if (!has_replay_alarm && database_revision != 0) return database_revision;
  FF_ASSIGN_OR_RETURN(const nlohmann::json rows, RunEtcdctl(directory, {"endpoint", "status"}));
  return rows.at(0).at("Status").at("header").at("revision").get<int64_t>();
}

// etcd's database file lags behind its log, which only etcd can apply. Returns the revision of the
// log's last entry.
absl::StatusOr<int64_t> ReplayLog(const std::filesystem::path& directory,
                                  const std::filesystem::path& snapshot_path) {
  FF_ASSIGN_OR_RETURN(const std::filesystem::path program, FindProgram("etcd"));
  // It fails for some databases that etcd replaces with a received snapshot.
  const int64_t database_revision = ReadDatabaseRevision(directory).value_or(0);
  const pid_t pid = fork();
  if (pid < 0) return MakeErrnoError("cannot fork etcd");
  if (pid == 0) ExecutePrivateEtcd(program, directory);
  const absl::Cleanup stop_etcd = [pid] {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  };
  FF_ASSIGN_OR_RETURN(const UniqueFd pidfd, OpenPidfd(pid));
  const TimePoint deadline = Clock::now() + kReplayTimeout;
  while (!WaitForFdEvents(pidfd.Get(), POLLIN, Clock::now() + kReplayPollInterval)) {
    if (!std::filesystem::exists(directory / kClientSocketName)) continue;
    const absl::StatusOr<nlohmann::json> alarm_list = ListAlarms(directory);
    if (alarm_list.ok()) {
      FF_ASSIGN_OR_RETURN(const int64_t revision,
                          ReadReplayedRevision(directory, *alarm_list, database_revision));
      if (!alarm_list->empty()) FF_RETURN_IF_ERROR(DisarmAlarms(directory));
      // A database that is ahead of its log accepts no write, and must still be restored.
      AddJobClusterKey(directory).IgnoreError();
      FF_RETURN_IF_ERROR(RunEtcdctl(directory, {"snapshot", "save", snapshot_path}).status());
      return revision;
    }
    if (Clock::now() > deadline) return alarm_list.status();
  }
  return absl::DataLossError(absl::StrFormat(
      "etcd cannot load this member's data; %s has its log. Delete the data to use that of the "
      "other members",
      (directory / kReplayLogName).string()));
}

}  // namespace

bool IsDatabaseIntact(const MemberFiles& files) {
  if (std::filesystem::exists(files.GetCorruptionMarkerPath())) return false;
  return RunProgram({"etcdctl", "snapshot", "status", files.GetMemberDirectory() / "snap/db"}).ok();
}

absl::StatusOr<int64_t> CreateSnapshot(const MemberFiles& files) {
  const std::filesystem::path directory = CreateTemporaryDirectory(files);
  FF_RETURN_IF_ERROR(RunProgram({"cp", "--recursive", "--dereference", "--sparse=always",
                                 files.GetMemberDirectory(), directory})
                         .status());
  // A member records that an entry is committed only with a later write, and --force-new-cluster
  // drops the other entries.
  FF_RETURN_IF_ERROR(EtcdLog(directory / "member").CommitAllEntries(kReplayAlarmMemberId));
  FF_ASSIGN_OR_RETURN(const int64_t revision, ReplayLog(directory, files.GetSnapshotPath()));
  std::filesystem::remove_all(directory);
  // This reads every page of the snapshot, and so fails for a damaged database.
  FF_RETURN_IF_ERROR(
      RunProgram({"etcdctl", "snapshot", "status", files.GetSnapshotPath()}).status());
  return revision;
}

absl::Status RestoreSnapshot(const MemberFiles& files, const EtcdCluster& cluster,
                             const std::string& cluster_token, const std::string& snapshot) {
  const std::filesystem::path directory = CreateTemporaryDirectory(files);
  FF_RETURN_IF_ERROR(WriteTextFile(directory / "snapshot.db", snapshot));
  std::vector<std::string> command = cluster.GetBootstrapArguments(cluster_token);
  command.insert(command.begin(),
                 {"etcdctl", "snapshot", "restore", directory / "snapshot.db", "--data-dir",
                  directory / "restored", "--name", cluster.GetSelf().GetName(),
                  "--initial-advertise-peer-urls", cluster.GetSelf().GetPeerUrl()});
  FF_RETURN_IF_ERROR(RunProgram(command).status());
  files.DiscardData();
  std::filesystem::rename(directory / "restored/member", files.GetMemberDirectory());
  std::filesystem::remove_all(directory);
  return absl::OkStatus();
}

}  // namespace flockfork
