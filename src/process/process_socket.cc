#include "process/process_socket.h"

#include "base/fd_wait.h"
#include "base/socket_io.h"

namespace flockfork {
namespace {

absl::Status WaitForEvent(int socket_fd, int16_t event, TimePoint deadline) {
  if (WaitForFdEvents(socket_fd, event, deadline)) return absl::OkStatus();
  return absl::DeadlineExceededError("the process did not respond before the deadline");
}

}  // namespace

absl::StatusOr<SocketPair> CreateProcessSocketPair() {
  FF_ASSIGN_OR_RETURN(SocketPair pair, CreateSocketPair(SOCK_STREAM));
  FF_RETURN_IF_ERROR(SetSenderReporting(pair.local.Get(), true));
  return pair;
}

absl::Status SetSenderReporting(int socket_fd, bool is_enabled) {
  const int value = is_enabled ? 1 : 0;
  if (setsockopt(socket_fd, SOL_SOCKET, SO_PASSCRED, &value, sizeof value) != 0) {
    return MakeErrnoError("setsockopt(fd=%d, SO_PASSCRED) failed", socket_fd);
  }
  return absl::OkStatus();
}

absl::Status SendToProcess(int socket_fd, const void* data, size_t size, int attached_fd) {
  FF_RETURN_IF_ERROR(WaitForEvent(socket_fd, POLLOUT, Clock::now()));
  if (const int error = SendAll(socket_fd, data, size, attached_fd); error != 0) {
    return absl::ErrnoToStatus(-error, "sending to the process failed");
  }
  return absl::OkStatus();
}

absl::StatusOr<pid_t> ReceiveFromProcess(int socket_fd, void* data, size_t size,
                                         TimePoint deadline) {
  ucred sender{};
  iovec remainder{data, size};
  while (remainder.iov_len > 0) {
    FF_RETURN_IF_ERROR(WaitForEvent(socket_fd, POLLIN, deadline));
    // Credentials come first, and leave no room for a descriptor that the peer attached.
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof sender)] = {};
    msghdr message{.msg_iov = &remainder,
                   .msg_iovlen = 1,
                   .msg_control = control,
                   .msg_controllen = sizeof control};
    const ssize_t received_bytes = recvmsg(socket_fd, &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
    if (received_bytes < 0 && errno == EAGAIN && Clock::now() < deadline) continue;
    if (received_bytes <= 0) return absl::UnavailableError("the process closed its connection");
    const cmsghdr* header = CMSG_FIRSTHDR(&message);
    if (header == nullptr || header->cmsg_type != SCM_CREDENTIALS) {
      return absl::InternalError("the kernel did not report the sender of a message");
    }
    std::memcpy(&sender, CMSG_DATA(header), sizeof sender);
    remainder = {static_cast<char*>(remainder.iov_base) + received_bytes,
                 remainder.iov_len - received_bytes};
  }
  return sender.pid;
}

}  // namespace flockfork
