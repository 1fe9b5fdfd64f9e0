// A Unix stream socket that every local user may connect to.
#pragma once

#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <thread>

#include "base/condition_variable.h"
#include "base/peer_identity.h"
#include "base/unique_fd.h"

namespace flockfork {

// Serves each connection on a thread of its own.
class UnixServer {
 public:
  // Further connections of a user are closed at once, so that one user cannot starve the others.
  static constexpr size_t kMaxConnectionsPerUser = 2048;

  using Handler = std::function<void(UniqueFd connection, const PeerIdentity& peer)>;

  // Replaces a stale socket at `path`. Returns AlreadyExists if a process listens there.
  static absl::StatusOr<std::unique_ptr<UnixServer>> Start(const std::string& path,
                                                           Handler handler);

  // Stops accepting and waits for the handlers that are running.
  ~UnixServer();

 private:
  UnixServer(UniqueFd listener, Handler handler);
  void AcceptConnections();
  void ServeConnection(UniqueFd connection, const PeerIdentity& peer);

  const UniqueFd listener_;
  const Handler handler_;
  absl::Mutex mutex_;
  ConditionVariable connection_ended_;
  std::map<uid_t, size_t> connection_counts_ ABSL_GUARDED_BY(mutex_);
  std::thread accept_thread_;
};

}  // namespace flockfork
