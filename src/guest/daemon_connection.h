#pragma once

#include <cstddef>

#include "base/guest_protocol.h"
#include "base/unique_fd.h"
#include "guest/deadline.h"

namespace flockfork::guest {

// The daemon enforces timeouts and knows their cause, so the library gives up this much later.
inline constexpr int kReplyGraceMs = 2000;
inline constexpr int kReconnectIntervalMs = 50;

// One exchange on the guest socket. Methods return 0, or set the last error and return a negative
// errno value.
class DaemonConnection {
 public:
  // `socket_path` must outlive the connection.
  explicit DaemonConnection(const char* socket_path) : socket_path_(socket_path) {}

  // Connects and sends `request` without its payload.
  int Open(const guest_protocol::Request& request);

  // Sends payload bytes. If the daemon has rejected the request early, returns its error.
  int Send(const void* data, size_t size);

  // Reads a reply, and its payload into `buffer`. Returns the daemon's error if it sent one. After
  // `deadline` the daemon's next write fails, so a reply is either read here or known to be lost.
  int ReceiveReply(Deadline deadline, void* buffer = nullptr, size_t capacity = 0,
                   UniqueFd* attached_fd = nullptr);
  // The two parts of ReceiveReply, for a payload of unknown size.
  int ReceiveReplyHeader(Deadline deadline, UniqueFd* attached_fd = nullptr);
  int Receive(void* buffer, size_t size, UniqueFd* attached_fd = nullptr);

  bool WaitUntilReadable(Deadline deadline) const;
  int ReportTimeout() const;

  // For a connection that is used again. ReleaseIfIntact returns -1 after an incomplete transfer.
  void Adopt(int fd) { socket_.Reset(fd); }
  int ReleaseIfIntact();
  int ReleaseFd() { return socket_.Release(); }

  const guest_protocol::Reply& GetReply() const { return reply_; }
  int GetFd() const { return socket_.Get(); }

  // Whether the last failure came from the socket and not from the daemon's answer.
  bool IsBroken() const { return is_broken_; }

 private:
  int ReceiveErrorText();
  int MarkBroken(int error);

  const char* socket_path_;
  UniqueFd socket_;
  guest_protocol::Reply reply_;
  bool is_broken_ = false;
  bool has_timed_out_ = false;
  bool has_transfer_failed_ = false;
};

}  // namespace flockfork::guest
