// The daemon's side of agent_protocol.h.
#pragma once

#include "checkpoint/agent/agent_protocol.h"
#include "process/process_socket.h"

namespace flockfork {

// Waits until `socket_fd` is readable or `deadline` has passed. `traced_tid` is the agent's thread
// if the calling thread traces it, or else 0. SIGSTOP and SIGCONT stop a tracee until it is
// continued.
absl::Status WaitForAgent(int socket_fd, TimePoint deadline, pid_t traced_tid);

template <typename Answer>
absl::StatusOr<Answer> CallAgent(int socket_fd, const agent_protocol::Command& command,
                                 TimePoint deadline, pid_t traced_tid = 0) {
  FF_RETURN_IF_ERROR(SendToProcess(socket_fd, &command, sizeof command));
  FF_RETURN_IF_ERROR(WaitForAgent(socket_fd, deadline, traced_tid));
  return ReceiveMessage<Answer>(socket_fd, deadline);
}

// Returns the ID of the process that answers a random challenge on `socket_fd`. That process runs
// the agent now, so it is not a program that took over the ID by exec or by reuse.
absl::StatusOr<pid_t> IdentifyAgent(int socket_fd, TimePoint deadline, pid_t traced_tid = 0);

// Succeeds if thread `tid` has the code of trampolines.S at the addresses `trampolines`. A user can
// make a privileged program relay the agent's messages, and must not choose the code that it runs.
// Can block on a file server.
absl::Status CheckTrampolines(pid_t tid, const agent_protocol::Trampolines& trampolines);

}  // namespace flockfork
