#include "paging/shared_pages.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <array>

#include "base/socket_pair.h"
#include "base/status.h"

namespace flockfork {
namespace {

// The default of fs.pipe-max-size. A smaller pipe only takes more calls.
constexpr int kPipeBytes = 1 << 20;

}  // namespace

// The pages do not stay in pipes, whose total size counts against a limit that all of a user's
// processes share, and which cannot be read at an offset.
absl::StatusOr<UniqueFd> SplicePages(
    std::span<const AddressRange> ranges, int pipe_fd,
    absl::FunctionRef<absl::StatusOr<size_t>(AddressRange)> fill_pipe) {
  FF_ASSIGN_OR_RETURN(SocketPair sockets, CreateSocketPair(SOCK_STREAM | SOCK_NONBLOCK));
  const int buffer_bytes = kHugePageSize;  // The kernel doubles it, for its own overhead.
  if (setsockopt(sockets.remote.Get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof(int)) !=
      0) {
    return MakeErrnoError("SO_SNDBUFFORCE failed; flockforkd needs CAP_NET_ADMIN");
  }
  fcntl(pipe_fd, F_SETPIPE_SZ, kPipeBytes);
  for (AddressRange range : ranges) {
    while (range.size_bytes > 0) {
      FF_ASSIGN_OR_RETURN(const size_t size_bytes, fill_pipe(range));
      const ssize_t moved_bytes =
          splice(pipe_fd, nullptr, sockets.remote.Get(), nullptr, size_bytes, SPLICE_F_NONBLOCK);
      if (std::cmp_not_equal(moved_bytes, size_bytes)) {
        return absl::InternalError(
            absl::StrFormat("splice(size_bytes=%d) returned %d", size_bytes, moved_bytes));
      }
      range = {range.address + size_bytes, range.size_bytes - size_bytes};
    }
  }
  return std::move(sockets.local);
}

absl::StatusOr<UniqueFd> SpliceOwnPages(std::span<const AddressRange> ranges) {
  std::array<int, 2> fds{};
  if (pipe2(fds.data(), O_CLOEXEC) != 0) return MakeErrnoError("pipe2 failed");
  const UniqueFd reader(fds[0]);
  const UniqueFd writer(fds[1]);
  return SplicePages(ranges, reader.Get(), [&](AddressRange range) -> absl::StatusOr<size_t> {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const iovec bytes{reinterpret_cast<void*>(range.address), range.size_bytes};
    const ssize_t size_bytes = vmsplice(writer.Get(), &bytes, 1, SPLICE_F_NONBLOCK);
    if (size_bytes <= 0) return MakeErrnoError("vmsplice(address=%#x) failed", range.address);
    return size_bytes;
  });
}

bool SharedPages::ReadBytes(size_t offset, std::span<std::byte> destination) {
  const absl::MutexLock lock(&mutex_);
  const auto peek_offset = static_cast<int>(offset);
  return setsockopt(socket_.Get(), SOL_SOCKET, SO_PEEK_OFF, &peek_offset, sizeof(int)) == 0 &&
         recv(socket_.Get(), destination.data(), destination.size(), MSG_PEEK) ==
             std::ssize(destination);
}

void SharedPages::RenewReferences(absl::FunctionRef<absl::StatusOr<UniqueFd>()> splice_again) {
  const absl::MutexLock lock(&mutex_);
  socket_.Reset();
  socket_ = splice_again().value_or(UniqueFd());
}

}  // namespace flockfork
