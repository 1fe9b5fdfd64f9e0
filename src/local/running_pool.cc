#include "local/running_pool.h"

#include <poll.h>
#include <sys/syscall.h>

#include "base/pidfd.h"
#include "base/socket_io.h"

namespace flockfork {

using supervisor_protocol::Operation;
using supervisor_protocol::Reply;
using supervisor_protocol::Request;

absl::StatusOr<NetworkNamespace> RunningPool::OpenNamespace(const Node& node) const {
  return OpenNamespace(node.index);
}

absl::StatusOr<NetworkNamespace> RunningPool::OpenSwitchNamespace() const {
  return OpenNamespace(supervisor_protocol::kSwitchIndex);
}

absl::StatusOr<pid_t> RunningPool::GetDaemonPid(const Node& node) const {
  FF_ASSIGN_OR_RETURN(const Reply reply, SendRequest({Operation::kGetDaemon, node.index}));
  return reply.daemon_pid;
}

absl::StatusOr<pid_t> RunningPool::StartDaemon(
    const Node& node, const std::filesystem::path& notify_socket_path) const {
  Request request{Operation::kStartDaemon, node.index};
  notify_socket_path.string().copy(request.notify_socket_path,
                                   sizeof request.notify_socket_path - 1);
  FF_ASSIGN_OR_RETURN(const Reply reply, SendRequest(request));
  if (reply.daemon_pid != 0) return reply.daemon_pid;
  return absl::ResourceExhaustedError(
      absl::StrFormat("cannot fork the daemon of %s; check kernel.pid_max", node.name));
}

absl::Status RunningPool::DropImages(const Node& node) const {
  UniqueFd file_system;  // The last close takes long, and would block the supervisor.
  return SendRequest({Operation::kDropImages, node.index}, &file_system).status();
}

absl::StatusOr<std::filesystem::path> RunningPool::ResolveDataDirectory(const Node& node) const {
  FF_ASSIGN_OR_RETURN(const Reply reply, SendRequest({Operation::kGetDaemon, node.index}));
  return absl::StrCat("/proc/", reply.supervisor_pid, "/root",
                      std::filesystem::canonical(node.GetDataDirectory()).string());
}

absl::Status RunningPool::ShutDown() const {
  FF_ASSIGN_OR_RETURN(const Reply reply, SendRequest({Operation::kShutDown}));
  return WaitForProcessExit(reply.supervisor_pid);
}

absl::StatusOr<Reply> RunningPool::SendRequest(const Request& request,
                                               UniqueFd* attached_fd) const {
  UniqueFd connection;
  Reply reply;
  int error = ConnectUnixSocket(layout_.GetSupervisorSocketPath().c_str(), connection);
  if (error == 0) error = SendAll(connection.Get(), &request, sizeof request);
  if (error == 0) error = ReceiveAll(connection.Get(), &reply, sizeof reply, attached_fd);
  if (error == 0) return reply;
  if (error == -EACCES) {
    return absl::PermissionDeniedError("`flockfork local` needs root; use `sudo -E`");
  }
  return absl::UnavailableError(absl::StrFormat(
      "the local pool in %s does not run (%s); start it with `flockfork local up --hosts N`",
      layout_.GetDirectory().string(), std::strerror(-error)));
}

absl::StatusOr<NetworkNamespace> RunningPool::OpenNamespace(int node_index) const {
  UniqueFd namespace_fd;
  FF_RETURN_IF_ERROR(SendRequest({Operation::kGetNamespace, node_index}, &namespace_fd).status());
  if (!namespace_fd.IsValid()) return absl::ResourceExhaustedError("too many open files");
  return NetworkNamespace(std::move(namespace_fd));
}

absl::Status WaitForProcessExit(pid_t pid) {
  constexpr int kTimeoutMs = 60'000;
  const absl::StatusOr<UniqueFd> pidfd = OpenPidfd(pid);
  if (!pidfd.ok()) return absl::OkStatus();
  pollfd exit_event{pidfd->Get(), POLLIN};
  if (poll(&exit_event, 1, kTimeoutMs) > 0) return absl::OkStatus();
  return absl::DeadlineExceededError(
      absl::StrFormat("process %d has not exited after %d ms", pid, kTimeoutMs));
}

}  // namespace flockfork
