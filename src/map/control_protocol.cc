#include "map/control_protocol.h"

#include "base/socket_io.h"

namespace flockfork::map_protocol {
namespace {

absl::Status CheckTransfer(int error) {
  if (error == 0) return absl::OkStatus();
  return absl::ErrnoToStatus(-error, "the connection to flockfork map failed");
}

}  // namespace

absl::StatusOr<UniqueFd> SendRequest(const std::string& socket_path, const Request& request,
                                     int attached_fd) {
  UniqueFd connection;
  FF_RETURN_IF_ERROR(CheckTransfer(ConnectUnixSocket(socket_path.c_str(), connection)));
  FF_RETURN_IF_ERROR(
      CheckTransfer(SendAll(connection.Get(), &request, sizeof request, attached_fd)));
  return connection;
}

absl::StatusOr<std::string> ReceiveReply(int connection_fd, UniqueFd* attached_fd) {
  Reply reply;
  FF_RETURN_IF_ERROR(CheckTransfer(ReceiveAll(connection_fd, &reply, sizeof reply, attached_fd)));
  std::string bytes(sizeof reply + reply.payload_bytes, '\0');
  std::memcpy(bytes.data(), &reply, sizeof reply);
  FF_RETURN_IF_ERROR(
      CheckTransfer(ReceiveAll(connection_fd, &bytes[sizeof reply], reply.payload_bytes)));
  return bytes;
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

void PrintErrorAndExit(const absl::Status& error) {
  // Not through stdio: a thread of the program may hold the lock of stderr.
  dprintf(STDERR_FILENO, "flockfork map: %s\n", std::string(error.message()).c_str());
  _exit(EXIT_FAILURE);
}

}  // namespace flockfork::map_protocol
