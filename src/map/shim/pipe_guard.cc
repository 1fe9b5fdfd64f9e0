#include "map/shim/pipe_guard.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>

#include "map/shim/descriptors.h"

namespace flockfork {
namespace {

bool IsReadOnly(int fd) { return (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDONLY; }

bool IsPipe(int fd) {
  struct stat status {};
  return fstat(fd, &status) == 0 && S_ISFIFO(status.st_mode);
}

bool IsAtEnd(int fd) {
  pollfd entry{.fd = fd, .events = POLLIN};
  return poll(&entry, 1, /*timeout=*/0) == 1 && entry.revents == POLLHUP;
}

}  // namespace

absl::Status DetachInputPipes() {
  FF_ASSIGN_OR_RETURN(std::vector<int> fds, ListDescriptors());
  std::erase_if(fds, std::not_fn(IsPipe));
  FF_ASSIGN_OR_RETURN(const UniqueFd null_fd, OpenNullDevice());
  for (const int fd : fds) {
    const bool has_write_end = std::ranges::any_of(fds, [fd](int other_fd) {
      return !IsReadOnly(other_fd) && GetFileId(other_fd) == GetFileId(fd);
    });
    if (has_write_end) continue;
    if (!IsAtEnd(fd)) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "at its fork point the program has not finished reading descriptor %d, a pipe from "
          "another process such as a process substitution; pass reads with --input, and other "
          "data as a file",
          fd));
    }
    FF_RETURN_IF_ERROR(ReplaceDescriptor(fd, null_fd.Get()));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
