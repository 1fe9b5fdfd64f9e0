#include "guest/daemon_connection.h"

#include <poll.h>

#include "base/socket_io.h"
#include "guest/last_error.h"

namespace flockfork::guest {
namespace {

bool WaitForEvent(int fd, int16_t event, Deadline deadline) {
  pollfd poll_entry{.fd = fd, .events = event};
  while (poll(&poll_entry, 1, deadline.GetRemainingMilliseconds()) <= 0) {
    if (deadline.HasExpired()) return false;
  }
  return true;
}

// Repeats the non-blocking `transfer` until `done_bytes` is `size`.
template <typename Transfer>
int TransferBytes(int fd, int16_t event, size_t size, size_t& done_bytes, Deadline deadline,
                  Transfer transfer) {
  while (done_bytes < size) {
    const ssize_t new_bytes = transfer();
    if (new_bytes > 0) {
      done_bytes += new_bytes;
      continue;
    }
    if (new_bytes == 0) return -ECONNRESET;
    if (errno != EAGAIN) return -errno;
    if (!WaitForEvent(fd, event, Deadline(kReplyGraceMs)) && !WaitForEvent(fd, event, deadline)) {
      return -ETIMEDOUT;
    }
  }
  return 0;
}

}  // namespace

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

int DaemonConnection::Send(const void* data, size_t size, Deadline deadline) {
  size_t sent_bytes = 0;
  const int send_error = TransferBytes(socket_.Get(), POLLOUT, size, sent_bytes, deadline, [&] {
    return send(socket_.Get(), static_cast<const char*>(data) + sent_bytes, size - sent_bytes,
                MSG_DONTWAIT | MSG_NOSIGNAL);
  });
  if (send_error == 0) return 0;
  has_transfer_failed_ = true;
  if (send_error == -ETIMEDOUT) return ReportTimeout();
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

int DaemonConnection::ReceiveDescriptor(const char* function_name) {
  char byte = 0;
  UniqueFd fd;
  if (const int error = Receive(&byte, sizeof byte, &fd); error != 0) return error;
  return fd.IsValid() ? fd.Release()
                      : SetLastError(-EMFILE, "%s: cannot receive a descriptor", function_name);
}

int DaemonConnection::ReceiveResumably(void* buffer, size_t size, size_t& received_bytes,
                                       Deadline deadline) {
  const int error = TransferBytes(socket_.Get(), POLLIN, size, received_bytes, deadline, [&] {
    return recv(socket_.Get(), static_cast<char*>(buffer) + received_bytes, size - received_bytes,
                MSG_DONTWAIT);
  });
  if (error == -ETIMEDOUT) return ReportTimeout();
  received_bytes = 0;
  return error == 0 ? 0 : MarkBroken(error);
}

int DaemonConnection::ReportTimeout() const {
  return SetLastError(-ETIMEDOUT, "flockforkd at %s did not answer before the timeout",
                      socket_path_);
}

int DaemonConnection::ReleaseIfIntact() {
  if (!has_timed_out_ && !has_transfer_failed_) return socket_.Release();
  Close();
  return -1;
}

void DaemonConnection::Close() {
  shutdown(socket_.Get(), SHUT_RDWR);  // A fork(2) child can have a copy of the descriptor.
  socket_.Reset();
}

void DaemonConnection::CloseAfterReply() {
  shutdown(socket_.Get(), SHUT_WR);
  WaitForEvent(socket_.Get(), POLLIN, Deadline());
  Close();
}

bool DaemonConnection::WaitUntilReadable(Deadline deadline) const {
  if (deadline.GetRemainingMilliseconds() < 0) return true;  // The read itself waits.
  return WaitForEvent(socket_.Get(), POLLIN, deadline);
}

bool DaemonConnection::WaitCancellably(Deadline deadline, void (*undo_call)(void*),
                                       void* context) const {
  volatile bool is_readable = false;  // The macro calls setjmp.
  pthread_cleanup_push(undo_call, context);
  pthread_setcancelstate(cancellation_guard_.GetPreviousState(), nullptr);
  is_readable = WaitForEvent(socket_.Get(), POLLIN, deadline);
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
  pthread_cleanup_pop(/*execute=*/0);
  return is_readable;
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
