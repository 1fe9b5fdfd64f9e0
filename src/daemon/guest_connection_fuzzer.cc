// Feeds arbitrary bytes to the daemon's end of the guest socket.
#include <sys/socket.h>

#include <array>

#include "base/socket_io.h"
#include "base/socket_pair.h"
#include "base/status.h"
#include "daemon/guest_connection.h"

namespace flockfork {
namespace {

// Fits the socket buffer, so that sending does not block.
constexpr size_t kMaxInputBytes = 64 << 10;

void ParseCall(GuestConnection& connection, size_t input_bytes) {
  const auto request = connection.ReceiveRequest();
  if (!request.ok()) return;
  if (request->operation == guest_protocol::Operation::kFork) {
    const auto fork = connection.ReceiveForkRequest();
    FF_CHECK(!fork.ok() || (fork->arguments.min_clone_count <= fork->arguments.clone_count &&
                            fork->arguments.clone_count <= guest_protocol::kMaxCloneCount));
  } else if (request->operation == guest_protocol::Operation::kCommitResult) {
    std::array<std::byte, 100> buffer{};
    size_t total_bytes = 0;
    while (const size_t size_bytes = connection.ReceiveResultBytes(buffer).value_or(0)) {
      total_bytes += size_bytes;
    }
    FF_CHECK(total_bytes < input_bytes);
  } else {
    const auto message = connection.ReceiveMessage();
    FF_CHECK(!message.ok() || message->size() < input_bytes);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  SocketPair sockets = CreateSocketPair(SOCK_STREAM).value();
  GuestConnection connection{std::move(sockets.local)};
  FF_CHECK(SendAll(sockets.remote.Get(), data, std::min(size, kMaxInputBytes)) == 0);
  sockets.remote.Reset();
  ParseCall(connection, size);
  return 0;
}

}  // namespace flockfork
