#include "checkpoint/memory/page_holds.h"

#include <sys/ioctl.h>

#include "base/fd_wait.h"
#include "base/pipe.h"
#include "checkpoint/agent/agent_protocol.h"
#include "process/process_socket.h"

namespace flockfork {

bool CanPipesHoldPages() {
  static const bool kResult = [] {
    const absl::StatusOr<Pipe> pipe = CreatePipe();
    volatile char source = 0;
    const iovec buffer{const_cast<char*>(&source), 1};
    if (!pipe.ok() || vmsplice(pipe->write_end.Get(), &buffer, 1, 0) != 1) return false;
    source = 1;
    char value = 0;
    return read(pipe->read_end.Get(), &value, 1) == 1 && value == 1;
  }();
  return kResult;
}

absl::StatusOr<std::vector<UniqueFd>> RequestPageHolds(int socket_fd,
                                                       std::span<const PageHold> holds) {
  using agent_protocol::Opcode;
  std::vector<UniqueFd> pipes;
  for (const auto& [range, has_huge_pages] : holds) {
    FF_ASSIGN_OR_RETURN(Pipe pipe, CreatePipe());
    if (!has_huge_pages) fcntl(pipe.read_end.Get(), F_SETPIPE_SZ, range.size_bytes);
    const agent_protocol::Command command{has_huge_pages ? Opcode::kHoldBlocks : Opcode::kHoldPages,
                                          range.address, range.size_bytes};
    FF_RETURN_IF_ERROR(SendToProcess(socket_fd, &command, sizeof command, pipe.write_end.Get()));
    pipes.push_back(std::move(pipe.read_end));
  }
  const TimePoint deadline = Clock::now() + PageHold::kTimeout;
  // The last pipe is filled last, so this waits only once.
  for (size_t index = holds.size(); index-- > 0;) {
    if (!WaitForFdEvents(pipes[index].Get(), POLLIN, deadline)) {
      return absl::DeadlineExceededError("the snapshot process does not run");
    }
    const auto& [range, has_huge_pages] = holds[index];
    uint32_t held_bytes = 0;
    ioctl(pipes[index].Get(), FIONREAD, &held_bytes);
    if (held_bytes != range.size_bytes / (has_huge_pages ? kPagesPerHugePage : 1)) {
      return absl::AbortedError(absl::StrFormat("vmsplice at address %#x failed", range.address));
    }
  }
  return pipes;
}

}  // namespace flockfork
