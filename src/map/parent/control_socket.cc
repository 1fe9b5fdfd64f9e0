#include "map/parent/control_socket.h"

#include <sys/socket.h>

#include "output/cleanup_process.h"
#include "output/output_path.h"
#include "protocol/map/control_protocol.h"

namespace flockfork {

absl::Status ControlSocket::CreateSocket() {
  std::error_code error;
  absl::Status first_error;
  for (const std::filesystem::path& parent_directory :
       {std::filesystem::temp_directory_path(error), {"/tmp"}, {"/var/tmp"}, {"/dev/shm"}}) {
    if (parent_directory.empty()) continue;
    const absl::Status status = CreateSocketIn(parent_directory);
    if (status.ok()) return absl::OkStatus();
    first_error.Update(status);
    RemoveSocket();
  }
  return AddContext(first_error, "set TMPDIR to a writable directory");
}

void ControlSocket::RemoveSocket() const {
  std::error_code error;
  if (!directory_.empty()) std::filesystem::remove_all(directory_, error);
}

absl::StatusOr<UniqueFd> ControlSocket::AcceptConnection() const {
  UniqueFd connection(TEMP_FAILURE_RETRY(accept4(listener_.Get(), nullptr, nullptr, SOCK_CLOEXEC)));
  if (!connection.IsValid()) return MakeErrnoError("accept4 on the control socket failed");
  return connection;
}

absl::Status ControlSocket::CreateSocketIn(const std::filesystem::path& parent_directory) {
  std::string directory = std::filesystem::absolute(parent_directory) / "flockfork-map-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return MakeErrnoError("cannot create %s", directory);
  GrantOwnerAccess(directory);
  directory_ = directory;
  ScheduleCleanup(directory_);
  FF_ASSIGN_OR_RETURN(listener_, map_protocol::CreateListener(GetPath()));
  return absl::OkStatus();
}

}  // namespace flockfork
