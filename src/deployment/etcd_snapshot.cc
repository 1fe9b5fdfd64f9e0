#include "deployment/etcd_snapshot.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "base/fd_wait.h"
#include "base/pidfd.h"
#include "base/subprocess.h"
#include "base/text_file.h"

namespace flockfork {
namespace {

// etcd takes "HOST:PORT" as the socket's name in its working directory.
constexpr char kClientSocketName[] = "client:0";
constexpr char kReplayLogName[] = "log";
constexpr Duration kReplayPollInterval = 100ms;
constexpr Duration kReplayTimeout = 5min;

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
  ExecuteProgram({program, "--data-dir=.", "--force-new-cluster", "--logger=zap",
                  "--heartbeat-interval=10", "--election-timeout=100",
                  "--enable-grpc-gateway=false", "--listen-peer-urls=unix://peer:0",
                  absl::StrCat("--listen-client-urls=unix://", kClientSocketName),
                  absl::StrCat("--advertise-client-urls=unix://", kClientSocketName)})
      .IgnoreError();
  _exit(EXIT_FAILURE);
}

// etcd's database file lags behind its log, which only etcd can apply.
absl::Status ReplayLog(const std::filesystem::path& directory,
                       const std::filesystem::path& snapshot_path) {
  FF_ASSIGN_OR_RETURN(const std::filesystem::path program, FindProgram("etcd"));
  const pid_t pid = fork();
  if (pid < 0) return MakeErrnoError("cannot fork etcd");
  if (pid == 0) ExecutePrivateEtcd(program, directory);
  const absl::Cleanup stop_etcd = [pid] {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  };
  FF_ASSIGN_OR_RETURN(const UniqueFd pidfd, OpenPidfd(pid));
  const auto run_etcdctl = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {"env", "--chdir", directory, "etcdctl",
                                         absl::StrCat("--endpoints=unix://", kClientSocketName)});
    return RunProgram(arguments).status();
  };
  const TimePoint deadline = Clock::now() + kReplayTimeout;
  while (!WaitForFdEvents(pidfd.Get(), POLLIN, Clock::now() + kReplayPollInterval)) {
    if (!std::filesystem::exists(directory / kClientSocketName)) continue;
    absl::Status status = run_etcdctl({"get", "/"});
    if (status.ok()) return run_etcdctl({"snapshot", "save", snapshot_path});
    if (Clock::now() > deadline) return status;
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
  FF_RETURN_IF_ERROR(EtcdLog(directory / "member").CommitAllEntries());
  FF_RETURN_IF_ERROR(ReplayLog(directory, files.GetSnapshotPath()));
  std::filesystem::remove_all(directory);
  FF_ASSIGN_OR_RETURN(
      const std::string output,
      RunProgram({"etcdctl", "snapshot", "status", "--write-out=json", files.GetSnapshotPath()}));
  // etcdctl reports 0 for a database without keys, whose revision is 1.
  return std::max(nlohmann::json::parse(output).at("revision").get<int64_t>(), int64_t{1});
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
