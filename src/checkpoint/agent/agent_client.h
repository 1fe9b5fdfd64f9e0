// The daemon's side of agent_protocol.h.
#pragma once

#include "checkpoint/agent/agent_protocol.h"
#include "process/process_socket.h"

namespace flockfork {

template <typename Answer>
absl::StatusOr<Answer> CallAgent(int socket_fd, const agent_protocol::Command& command,
                                 TimePoint deadline) {
  FF_RETURN_IF_ERROR(SendToProcess(socket_fd, &command, sizeof command));
  return ReceiveMessage<Answer>(socket_fd, deadline);
}

// Returns the ID of the process that answers a random challenge on `socket_fd`. That process runs
// the agent now, so it is not a program that took over the ID by exec or by reuse.
absl::StatusOr<pid_t> IdentifyAgent(int socket_fd, TimePoint deadline);

}  // namespace flockfork
