#include "memory/clone_userfaultfds.h"

#include <linux/io_uring.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/status.h"

namespace flockfork {

absl::Status CheckIoUringSupport() {
  io_uring_params parameters{};
  const UniqueFd ring(static_cast<int>(syscall(SYS_io_uring_setup, /*entries=*/1, &parameters)));
  if (ring.IsValid()) return absl::OkStatus();
  return MakeErrnoError(
      "clones need io_uring, so kernel.io_uring_disabled must be 0 or 1 and no seccomp filter may "
      "deny it; io_uring_setup failed");
}

}  // namespace flockfork
