#pragma once

#include <pthread.h>

#include <cstddef>

#include "base/unique_fd.h"
#include "guest/deadline.h"
#include "protocol/guest_protocol.h"

namespace flockfork::guest {

// The daemon enforces timeouts and knows their cause, so the library gives up this much later.
inline constexpr int kReplyGraceMs = 2000;
inline constexpr int kReconnectIntervalMs = 50;

// Defers pthread_cancel(3), which runs no destructor of this library.
class CancellationGuard {
 public:
  CancellationGuard() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &previous_state_); }
  CancellationGuard(const CancellationGuard&) = delete;
  // Each guard restores the state that it has found.
  CancellationGuard& operator=(CancellationGuard&& /*other*/) noexcept { return *this; }
  ~CancellationGuard() { pthread_setcancelstate(previous_state_, nullptr); }

  int GetPreviousState() const { return previous_state_; }

 private:
  int previous_state_ = 0;
};

// One exchange on the guest socket. Methods return 0, or set the last error and return a negative
// errno value. While it exists, its thread can be cancelled only in WaitCancellably.
class DaemonConnection {
 public:
  // `socket_path` must outlive the connection.
  explicit DaemonConnection(const char* socket_path) : socket_path_(socket_path) {}

  // Connects and sends `request` without its payload.
  int Open(const guest_protocol::Request& request);

  // Sends payload bytes. If the daemon has rejected the request early, returns its error.
  // Times out only if the daemon also accepts nothing for kReplyGraceMs.
  int Send(const void* data, size_t size, Deadline deadline = {});

  // Reads a reply, and its payload into `buffer`. Returns the daemon's error if it sent one. After
  // `deadline` the daemon's next write fails, so a reply is either read here or known to be lost.
  int ReceiveReply(Deadline deadline, void* buffer = nullptr, size_t capacity = 0,
                   UniqueFd* attached_fd = nullptr);
  // The two parts of ReceiveReply, for a payload of unknown size.
  int ReceiveReplyHeader(Deadline deadline, UniqueFd* attached_fd = nullptr);
  int Receive(void* buffer, size_t size, UniqueFd* attached_fd = nullptr);
  // Returns the descriptor that follows a reply.
  int ReceiveDescriptor(const char* function_name);

  // Receive that continues at `received_bytes`, and resets it on success. Times out as Send does,
  // and then leaves the connection intact.
  int ReceiveResumably(void* buffer, size_t size, size_t& received_bytes, Deadline deadline);

  bool WaitUntilReadable(Deadline deadline) const;
  // WaitUntilReadable as a cancellation point. A cancellation calls `undo_call`, which must dispose
  // of the socket.
  bool WaitCancellably(Deadline deadline, void (*undo_call)(void*), void* context) const;
  void Close();
  // Ends the request, and waits until the daemon has answered that. Discards the answer.
  void CloseAfterReply();
  int ReportTimeout() const;

  // For a connection that is used again. ReleaseIfIntact returns -1 after an incomplete transfer.
  void Adopt(int fd) { socket_.Reset(fd); }
  int ReleaseIfIntact();
  int ReleaseFd() { return socket_.Release(); }

  const guest_protocol::Reply& GetReply() const { return reply_; }
  int GetFd() const { return socket_.Get(); }

  // Whether the last failure came from the socket and not from the daemon's answer.
  bool IsBroken() const { return is_broken_; }
  // Whether a reply was overdue, so that no further one can be read.
  bool HasTimedOut() const { return has_timed_out_; }

 private:
  int ReceiveErrorText();
  int MarkBroken(int error);

  CancellationGuard cancellation_guard_;
  const char* socket_path_;
  UniqueFd socket_;
  guest_protocol::Reply reply_;
  bool is_broken_ = false;
  bool has_timed_out_ = false;
  bool has_transfer_failed_ = false;
};

}  // namespace flockfork::guest
