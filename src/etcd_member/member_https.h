// HTTPS GET requests with the pool's certificates on both sides. The process must ignore SIGPIPE.
#pragma once

#include <functional>
#include <thread>

#include "base/unique_fd.h"
#include "config/daemon_config.h"

namespace flockfork {

// Thread-safe.
absl::StatusOr<std::string> FetchBody(const DaemonConfig::Tls& tls, const EtcdEndpoint& endpoint,
                                      const std::string& path);

absl::StatusOr<UniqueFd> CreateListener(const EtcdEndpoint& endpoint);

using BodyReader = std::function<absl::StatusOr<std::string>(const std::string& path)>;

// Serves requests until the returned thread is stopped. `listener_fd` then stays open, and queues
// the connections for the next server.
absl::StatusOr<std::jthread> StartHttpsServer(const DaemonConfig::Tls& tls, int listener_fd,
                                              BodyReader get_body);

}  // namespace flockfork
