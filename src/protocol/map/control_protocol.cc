#include "protocol/map/control_protocol.h"

#include <fcntl.h>

#include <filesystem>

#include "base/socket_io.h"
#include "protocol/map/inherited_path.h"

namespace flockfork::map_protocol {
namespace {

absl::Status CheckTransfer(int error) {
  if (error == 0) return absl::OkStatus();
  return absl::ErrnoToStatus(-error, "the connection to flockfork map failed");
}

// Returns an equivalent of `socket_path` that fits a socket address while `directory_fd` is open.
absl::StatusOr<std::string> ShortenSocketPath(const std::filesystem::path& socket_path,
                                              UniqueFd& directory_fd) {
  directory_fd.Reset(open(socket_path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory_fd.IsValid()) return MakeErrnoError("cannot reach %s", socket_path.string());
  return absl::StrCat("/proc/self/fd/", directory_fd.Get(), "/", socket_path.filename().string());
}

}  // namespace

absl::StatusOr<UniqueFd> CreateListener(const std::string& socket_path) {
  UniqueFd directory_fd;
  FF_ASSIGN_OR_RETURN(const std::string short_path, ShortenSocketPath(socket_path, directory_fd));
  sockaddr_un address{};
  FF_CHECK(MakeUnixAddress(short_path.c_str(), address) == 0);
  UniqueFd listener(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (bind(listener.Get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
      listen(listener.Get(), SOMAXCONN) != 0) {
    return MakeErrnoError("cannot listen on %s", socket_path);
  }
  return listener;
}

absl::StatusOr<UniqueFd> SendRequest(const std::string& socket_path, const Request& request,
                                     int attached_fd) {
  UniqueFd directory_fd;
  absl::StatusOr<std::string> short_path = ShortenSocketPath(socket_path, directory_fd);
  if (const auto path = FindInheritedPath(kControlSocketFd); path && !short_path.ok())
    short_path = *path;
  FF_RETURN_IF_ERROR(short_path.status());
  UniqueFd connection;
  FF_RETURN_IF_ERROR(CheckTransfer(ConnectUnixSocket(short_path->c_str(), connection)));
  FF_RETURN_IF_ERROR(
      CheckTransfer(SendAll(connection.Get(), &request, sizeof request, attached_fd)));
  return connection;
}

void SendReply(int connection_fd, std::string_view payload) {
  const uint64_t payload_bytes = payload.size();
  if (SendAll(connection_fd, &payload_bytes, sizeof payload_bytes) == 0) {
    SendAll(connection_fd, payload.data(), payload.size());
  }
}

absl::StatusOr<std::string> ReceiveReply(int connection_fd) {
  uint64_t payload_bytes = 0;
  FF_RETURN_IF_ERROR(
      CheckTransfer(ReceiveAll(connection_fd, &payload_bytes, sizeof payload_bytes)));
  std::string payload(payload_bytes, '\0');
  FF_RETURN_IF_ERROR(CheckTransfer(ReceiveAll(connection_fd, payload.data(), payload.size())));
  return payload;
}

absl::StatusOr<std::string> CallCommand(const std::string& socket_path, const Request& request,
                                        int attached_fd) {
  FF_ASSIGN_OR_RETURN(const UniqueFd connection, SendRequest(socket_path, request, attached_fd));
  return ReceiveReply(connection.Get());
}

void ReportFailureAndExit(const std::string& socket_path, const absl::Status& error) {
  Request request{.operation = Operation::kReportFailure};
  request.SetText(std::string(error.message()));
  if (!CallCommand(socket_path, request).ok()) PrintErrorAndExit(error);
  _exit(EXIT_FAILURE);
}

void PrintError(const absl::Status& error) {
  // Not through stdio: a thread of the program may hold the lock of stderr.
  dprintf(STDERR_FILENO, "flockfork map: %s\n", std::string(error.message()).c_str());
}

void PrintErrorAndExit(const absl::Status& error) {
  PrintError(error);
  _exit(EXIT_FAILURE);
}

}  // namespace flockfork::map_protocol
