#include "guest/daemon_connection.h"

#include <poll.h>

#include "base/socket_io.h"
#include "guest/last_error.h"

namespace flockfork::guest {

int DaemonConnection::Open(const guest_protocol::Request& request) {
  if (const int error = ConnectUnixSocket(socket_path_, socket_); error != 0) {
    is_broken_ = true;
    // -ENOENT from the API means that a result is missing.
    return SetLastError(error == -ENOENT ? -ECONNREFUSED : error,
                        "cannot connect to flockforkd at %s: %s; start flockforkd on this host, or "
                        "start a pool with `flockfork local up` and use `flockfork run`",
                        socket_path_, DescribeError(error));
  }
  return Send(&request, sizeof request);
}

int DaemonConnection::Send(const void* data, size_t size) {
  const int send_error = SendAll(socket_.Get(), data, size);
  if (send_error == 0) return 0;
  has_transfer_failed_ = true;
  if (send_error != -EPIPE && send_error != -ECONNRESET) {
    return SetLastError(send_error, "cannot send %zu bytes at %p to flockforkd: %s", size, data,
                        DescribeError(send_error));
  }
  const int reply_error = ReceiveReply(Deadline(kReplyGraceMs));
  return reply_error != 0 ? reply_error : MarkBroken(send_error);
}

int DaemonConnection::ReceiveReply(Deadline deadline, void* buffer, size_t capacity,
                                   UniqueFd* attached_fd) {
  if (const int error = ReceiveReplyHeader(deadline, attached_fd); error != 0) return error;
  return reply_.payload_bytes > capacity ? MarkBroken(-EPROTO)
                                         : Receive(buffer, reply_.payload_bytes);
}

int DaemonConnection::ReceiveReplyHeader(Deadline deadline, UniqueFd* attached_fd) {
  has_timed_out_ = !WaitUntilReadable(deadline);
  // Bytes that were queued before the shutdown stay readable.
  if (has_timed_out_) shutdown(socket_.Get(), SHUT_RD);
  if (const int error = Receive(&reply_, sizeof reply_, attached_fd); error != 0) return error;
  if (reply_.error < 0) return ReceiveErrorText();
  return reply_.error == 0 ? 0 : MarkBroken(-EPROTO);
}

int DaemonConnection::Receive(void* buffer, size_t size, UniqueFd* attached_fd) {
  const int error = ReceiveAll(socket_.Get(), buffer, size, attached_fd);
  return error == 0 ? 0 : MarkBroken(error);
}

int DaemonConnection::ReportTimeout() const {
  return SetLastError(-ETIMEDOUT, "flockforkd at %s did not answer before the timeout",
                      socket_path_);
}

int DaemonConnection::ReleaseIfIntact() {
  if (!has_timed_out_ && !has_transfer_failed_) return socket_.Release();
  shutdown(socket_.Get(), SHUT_RDWR);  // A fork(2) child can have a copy of the descriptor.
  return -1;
}

bool DaemonConnection::WaitUntilReadable(Deadline deadline) const {
  if (deadline.GetRemainingMilliseconds() < 0) return true;  // The read itself waits.
  pollfd poll_entry{.fd = socket_.Get(), .events = POLLIN};
  while (poll(&poll_entry, 1, deadline.GetRemainingMilliseconds()) <= 0) {
    if (deadline.HasExpired()) return false;
  }
  return true;
}

int DaemonConnection::ReceiveErrorText() {
  char text[guest_protocol::kMaxErrorTextBytes + 1] = {};
  ReceiveAll(socket_.Get(), text, std::min<size_t>(reply_.payload_bytes, sizeof text - 1));
  return SetLastError(reply_.error, "%s", text[0] != '\0' ? text : DescribeError(reply_.error));
}

int DaemonConnection::MarkBroken(int error) {
  has_transfer_failed_ = true;
  is_broken_ = has_timed_out_ || (error != -EFAULT && error != -EPROTO);
  if (has_timed_out_) return ReportTimeout();
  return SetLastError(error, "the exchange with flockforkd at %s failed: %s; see the daemon's log",
                      socket_path_, DescribeError(error));
}

}  // namespace flockfork::guest
