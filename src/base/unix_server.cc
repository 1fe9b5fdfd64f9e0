#include "base/unix_server.h"

#include <sched.h>
#include <sys/stat.h>

#include "base/socket_io.h"
#include "base/status.h"
#include "base/thread_start.h"
#include "base/time.h"

namespace flockfork {
namespace {

// Like bind(2). A client that connects before the following chmod(2) must not get EACCES, which it
// would not retry. The umask belongs to the process, so this uses a thread with its own copy.
int BindWithoutUmask(int fd, const sockaddr_un& address) {
  int error_number = 0;
  std::thread([&] {
    if (unshare(CLONE_FS) == 0) umask(0);
    if (bind(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
      error_number = errno;
    }
  }).join();
  errno = error_number;
  return error_number == 0 ? 0 : -1;
}

}  // namespace

absl::StatusOr<std::unique_ptr<UnixServer>> UnixServer::Start(const std::string& path,
                                                              Handler handler) {
  sockaddr_un address{};
  if (MakeUnixAddress(path.c_str(), address) != 0) {
    return absl::InvalidArgumentError(absl::StrFormat("socket path %s is longer than %d bytes",
                                                      path, sizeof address.sun_path - 1));
  }
  if (UniqueFd probe; ConnectUnixSocket(path.c_str(), probe) == 0) {
    return absl::AlreadyExistsError(absl::StrCat("another process listens on ", path));
  }
  unlink(path.c_str());
  UniqueFd listener(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (BindWithoutUmask(listener.Get(), address) != 0 || chmod(path.c_str(), 0666) != 0 ||
      listen(listener.Get(), SOMAXCONN) != 0) {
    return MakeErrnoError("listening on %s failed", path);
  }
  return std::unique_ptr<UnixServer>(new UnixServer(std::move(listener), std::move(handler)));
}

UnixServer::UnixServer(UniqueFd listener, Handler handler)
    : listener_(std::move(listener)),
      handler_(std::move(handler)),
      accept_thread_(&UnixServer::AcceptConnections, this) {}

UnixServer::~UnixServer() {
  shutdown(listener_.Get(), SHUT_RDWR);  // Makes accept4 fail with EINVAL.
  accept_thread_.join();
  const absl::MutexLock lock(&mutex_);
  connection_ended_.WaitForCondition(
      mutex_, [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return connection_counts_.empty(); });
}

void UnixServer::AcceptConnections() {
  while (true) {
    UniqueFd connection(accept4(listener_.Get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!connection.IsValid()) {
      if (errno == EINVAL) return;
      std::this_thread::sleep_for(1ms);  // Out of descriptors or memory, which passes.
      continue;
    }
    const absl::StatusOr<PeerIdentity> peer = GetPeerIdentity(connection.Get());
    if (!peer.ok()) continue;
    absl::ReleasableMutexLock lock(&mutex_);
    if (connection_counts_[peer->uid] == kMaxConnectionsPerUser) continue;
    ++connection_counts_[peer->uid];
    lock.Release();
    const auto serve = [this, fd = connection.Release(), identity = *peer] {
      ServeConnection(UniqueFd(fd), identity);
    };
    while (!TryStartThread([&] { std::thread(serve).detach(); }).ok()) {
      std::this_thread::sleep_for(10ms);
    }
  }
}

void UnixServer::ServeConnection(UniqueFd connection, const PeerIdentity& peer) {
  handler_(std::move(connection), peer);
  const absl::MutexLock lock(&mutex_);
  if (--connection_counts_[peer.uid] == 0) connection_counts_.erase(peer.uid);
  connection_ended_.NotifyAll();
}

}  // namespace flockfork
