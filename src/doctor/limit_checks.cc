#include "base/peer_identity.h"
#include "base/socket_io.h"
#include "doctor/diagnosis.h"
#include "local/pool_layout.h"
#include "system/cgroup_delegation.h"

namespace flockfork {
namespace {

absl::Status CheckDaemonCgroup(const std::filesystem::path& socket_path) {
  UniqueFd connection;
  if (const int error = ConnectUnixSocket(socket_path.c_str(), connection); error != 0) {
    return absl::ErrnoToStatus(-error, "no daemon answers at " + socket_path.string());
  }
  FF_ASSIGN_OR_RETURN(const PeerIdentity daemon, GetPeerIdentity(connection.Get()));
  const std::vector<Cgroup> cgroups = ListProcessCgroups(daemon.pid);
  if (!cgroups.empty() && cgroups.back().GetPath().filename() == kDaemonCgroupName &&
      cgroups.back().GetParent().GetChild(kClonesCgroupName).ReadNumber("pids.max").has_value()) {
    return absl::OkStatus();
  }
  FF_RETURN_IF_ERROR(FindDelegatedCgroup(daemon.pid, kDaemonCgroupName).status());
  return absl::FailedPreconditionError("the daemon's log has the reason");
}

Diagnosis MakeDiagnosis(const absl::Status& status, const char* command) {
  return {"clone limits", AddContext(status, "limits are off"),
          absl::StrCat("They need cgroup version 2, and a start with `", command, "`."),
          /*is_required=*/false};
}

}  // namespace

Diagnosis DiagnoseCloneLimits(const std::filesystem::path& socket_path) {
  return MakeDiagnosis(CheckDaemonCgroup(socket_path), "systemctl start flockforkd");
}

Diagnosis DiagnoseLocalCloneLimits() {
  constexpr char kCommand[] = "systemd-run --scope -p Delegate=yes flockfork local up";
  const absl::StatusOr<PoolLayout> layout = PoolLayout::Load(GetPoolDirectory());
  if (!layout.ok()) {
    return MakeDiagnosis(FindDelegatedCgroup(getpid(), kSupervisorCgroupName).status(), kCommand);
  }
  DaemonConfig config;
  config.runtime_directory = layout->GetHosts().front().directory;
  return MakeDiagnosis(CheckDaemonCgroup(config.GetAdminSocketPath()), kCommand);
}

}  // namespace flockfork
