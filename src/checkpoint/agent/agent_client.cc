#include "checkpoint/agent/agent_client.h"

#include <poll.h>

#include "base/fd_wait.h"
#include "base/random.h"
#include "process/tracee.h"

namespace flockfork {

absl::Status WaitForAgent(int socket_fd, TimePoint deadline, pid_t traced_tid) {
  constexpr Duration kStopCheckInterval = 1ms;
  while (traced_tid != 0 && Clock::now() < deadline &&
         !WaitForFdEvents(socket_fd, POLLIN, Clock::now() + kStopCheckInterval)) {
    FF_RETURN_IF_ERROR(Tracee(traced_tid).ContinueWhileStopped(deadline));
  }
  return absl::OkStatus();
}

absl::StatusOr<pid_t> IdentifyAgent(int socket_fd, TimePoint deadline, pid_t traced_tid) {
  const agent_protocol::Command challenge{.opcode = agent_protocol::Opcode::kEcho,
                                          .argument = GenerateRandom<uint64_t>()};
  FF_RETURN_IF_ERROR(SendToProcess(socket_fd, &challenge, sizeof challenge));
  FF_RETURN_IF_ERROR(WaitForAgent(socket_fd, deadline, traced_tid));
  uint64_t answer = 0;
  FF_ASSIGN_OR_RETURN(const pid_t pid,
                      ReceiveFromProcess(socket_fd, &answer, sizeof answer, deadline));
  if (answer != challenge.argument) {
    return absl::InvalidArgumentError("the guest violated the capture protocol");
  }
  return pid;
}

}  // namespace flockfork
