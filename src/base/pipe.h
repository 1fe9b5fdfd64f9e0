#pragma once

#include <fcntl.h>

#include <array>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

struct Pipe {
  UniqueFd read_end;
  UniqueFd write_end;
};

// Both ends close on exec.
inline absl::StatusOr<Pipe> CreatePipe() {
  std::array<int, 2> fds{};
  if (pipe2(fds.data(), O_CLOEXEC) != 0) return MakeErrnoError("pipe2 failed");
  return Pipe{UniqueFd(fds[0]), UniqueFd(fds[1])};
}

}  // namespace flockfork
