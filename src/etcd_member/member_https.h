// HTTP/1.0 GET requests with the pool's certificates on both sides. The command links no gRPC.
#pragma once

#include <openssl/types.h>

#include <functional>
#include <memory>
#include <stop_token>

#include "base/unique_fd.h"
#include "config/daemon_config.h"

namespace flockfork {

absl::StatusOr<UniqueFd> CreateListener(const EtcdEndpoint& endpoint);

// The process must ignore SIGPIPE. Thread-safe.
class MemberHttps {
 public:
  using Handler = std::function<absl::StatusOr<std::string>(const std::string& path)>;

  static absl::StatusOr<MemberHttps> Create(const DaemonConfig::Tls& files);

  absl::StatusOr<std::string> FetchBody(const EtcdEndpoint& endpoint,
                                        const std::string& path) const;
  // Calls `get_body` on one thread per connection.
  void ServeRequests(int listener_fd, const Handler& get_body,
                     const std::stop_token& stop_token) const;

 private:
  explicit MemberHttps(std::shared_ptr<SSL_CTX> context) : context_(std::move(context)) {}
  void ServeConnection(UniqueFd connection, const Handler& get_body) const;

  std::shared_ptr<SSL_CTX> context_;
};

}  // namespace flockfork
