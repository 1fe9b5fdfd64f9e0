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
  if (send_error != -EPIPE && send_error != -ECONNRESET) {
    return SetLastError(send_error, "cannot send %zu bytes at %p to flockforkd: %s", size, data,
                        DescribeError(send_error));
  }
  const int reply_error = ReceiveReply(Deadline(kReplyGraceMs));
  return reply_error != 0 ? reply_error : MarkBroken(send_error);
}

int DaemonConnection::ReceiveReply(Deadline deadline, void* buffer, size_t capacity) {
  const bool has_timed_out = !WaitUntilReadable(deadline);
  // Bytes that were queued before the shutdown stay readable.
  if (has_timed_out) shutdown(socket_.Get(), SHUT_RD);
  int error = ReceiveAll(socket_.Get(), &reply_, sizeof reply_);
  if (error == 0 && reply_.error < 0) return ReceiveErrorText();
  if (error == 0 && (reply_.error > 0 || reply_.payload_bytes > capacity)) error = -EPROTO;
  if (error == 0) error = ReceiveAll(socket_.Get(), buffer, reply_.payload_bytes);
  if (error == 0) return 0;
  if (!has_timed_out) return MarkBroken(error);
  is_broken_ = true;
  return SetLastError(-ETIMEDOUT, "flockforkd at %s did not answer before the timeout",
                      socket_path_);
}

bool DaemonConnection::WaitUntilReadable(Deadline deadline) const {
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
  is_broken_ = error != -EFAULT && error != -EPROTO;
  return SetLastError(error, "the exchange with flockforkd at %s failed: %s; see the daemon's log",
                      socket_path_, DescribeError(error));
}

}  // namespace flockfork::guest
