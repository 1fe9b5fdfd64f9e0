// Messages from an untrusted process on a Unix stream socket, with deadlines and the sender's ID.
#pragma once

#include "base/socket_pair.h"
#include "base/status.h"
#include "base/time.h"

namespace flockfork {

// Returns stream sockets, of which `local` reports the sender of each message.
absl::StatusOr<SocketPair> CreateProcessSocketPair();

// Makes the kernel attach the sender's ID to messages that are sent to `socket_fd` from now on.
absl::Status SetSenderReporting(int socket_fd, bool is_enabled);

// Sends a small message without blocking. A peer that does not read gives an error.
absl::Status SendToProcess(int socket_fd, const void* data, size_t size, int attached_fd = -1);

// Receives `size` bytes and returns the ID of the process that sent the last of them, which is 0
// for bytes sent before SetSenderReporting. `socket_fd` must have that setting.
absl::StatusOr<pid_t> ReceiveFromProcess(int socket_fd, void* data, size_t size,
                                         TimePoint deadline);

template <typename Message>
absl::StatusOr<Message> ReceiveMessage(int socket_fd, TimePoint deadline) {
  Message message{};
  FF_RETURN_IF_ERROR(ReceiveFromProcess(socket_fd, &message, sizeof message, deadline).status());
  return message;
}

}  // namespace flockfork
