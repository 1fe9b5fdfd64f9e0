#include "checkpoint/agent/agent_client.h"

#include <poll.h>

#include "base/fd_wait.h"
#include "base/random.h"
#include "checkpoint/agent/trampolines.h"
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

absl::Status CheckTrampolines(pid_t tid, const agent_protocol::Trampolines& trampolines) {
  const agent_protocol::Trampolines own = GetTrampolines();
  const uint64_t offset = trampolines.query_address - own.query_address;
  std::string code(own.syscall_address + kSyscallInstructionBytes - own.query_end_address, '\0');
  FF_RETURN_IF_ERROR(
      Tracee(tid).ReadMemory(trampolines.query_end_address, code.data(), code.size()));
  if (trampolines.query_end_address == own.query_end_address + offset &&
      trampolines.syscall_address == own.syscall_address + offset &&
      code == std::string_view(flockfork_query_trampoline_end, code.size())) {
    return absl::OkStatus();
  }
  return absl::PermissionDeniedError(
      absl::StrFormat("thread %d lacks the code of this release's libflockfork at address %#x", tid,
                      trampolines.query_address));
}

}  // namespace flockfork
