#include "checkpoint/agent/agent_client.h"

#include "base/random.h"

namespace flockfork {

absl::StatusOr<pid_t> IdentifyAgent(int socket_fd, TimePoint deadline) {
  const agent_protocol::Command challenge{.opcode = agent_protocol::Opcode::kEcho,
                                          .argument = GenerateRandom<uint64_t>()};
  FF_RETURN_IF_ERROR(SendToProcess(socket_fd, &challenge, sizeof challenge));
  uint64_t answer = 0;
  FF_ASSIGN_OR_RETURN(const pid_t pid,
                      ReceiveFromProcess(socket_fd, &answer, sizeof answer, deadline));
  if (answer != challenge.argument) {
    return absl::InvalidArgumentError("the guest violated the capture protocol");
  }
  return pid;
}

}  // namespace flockfork
