#include "client/image_connection.h"

#include <sys/socket.h>

#include "base/fd_wait.h"
#include "client/framing.h"
#include "client/parent_limits.h"
#include "proto/admin.pb.h"

namespace flockfork {

bool ImageConnection::IsOpen() const {
  return socket.IsValid() && !WaitForFdEvents(socket.Get(), POLLIN, Clock::now());
}

absl::StatusOr<ImageConnection> CallImages(const std::string& admin_socket_path,
                                           const proto::ImageCall& call, TimePoint deadline,
                                           const std::string& program_description,
                                           const std::stop_token& stop_token) {
  ImageConnection connection;
  FF_ASSIGN_OR_RETURN(connection.socket, ConnectToDaemon(admin_socket_path));
  const int socket_fd = connection.socket.Get();
  const std::stop_callback cancel_call(stop_token, [socket_fd] { shutdown(socket_fd, SHUT_RDWR); });
  proto::AdminResponse response;
  const auto receive_response = [&](TimePoint response_deadline) -> absl::Status {
    if (!WaitForFdEvents(socket_fd, POLLIN, response_deadline)) {
      return absl::UnavailableError("no answer from flockforkd: timed out");
    }
    FF_RETURN_IF_ERROR(AddContext(
        ReceiveFrame(socket_fd, response, 2 * kMaxParentResponseBytes, kAdminRequestTimeout),
        "no answer from flockforkd"));
    return {static_cast<absl::StatusCode>(response.error_code()), response.error_message()};
  };

  proto::AdminRequest request;
  request.set_version(kAdminProtocolVersion);
  request.set_operation(proto::AdminRequest::CALL_IMAGES);
  request.set_payload(call.SerializeAsString());
  FF_RETURN_IF_ERROR(SendFrame(socket_fd, request));
  FF_RETURN_IF_ERROR(receive_response(Clock::now() + kAdminRequestTimeout));
  if (call.has_store()) {
    proto::ImageReply attachment;
    attachment.set_program_description(program_description);
    FF_RETURN_IF_ERROR(SendFrame(socket_fd, attachment));
  }
  FF_RETURN_IF_ERROR(receive_response(deadline));
  if (!connection.reply.ParseFromString(response.data())) {
    return absl::DataLossError("the ImageReply of flockforkd is malformed");
  }
  return connection;
}

}  // namespace flockfork
