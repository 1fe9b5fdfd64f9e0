#pragma once

#include <functional>
#include <thread>

#include "base/unique_fd.h"
#include "rpc/channel_pool.h"

namespace flockfork {

// The daemon's one TCP port, which serves both gRPC and the connections of rpc/tls_connection.h.
class ControlPort {
 public:
  // Gets the argument of TlsContext::Accept. Must not block.
  using TlsHandler = std::function<void(UniqueFd socket)>;

  // `services` are as for ChannelPool::StartServer.
  static absl::StatusOr<std::unique_ptr<ControlPort>> Open(
      const ChannelPool& channels, const std::string& address, uint16_t port,
      const std::vector<grpc::Service*>& services, TlsHandler tls_handler);
  ~ControlPort();

 private:
  ControlPort() = default;
  void AcceptConnections();

  UniqueFd listener_;
  TlsHandler tls_handler_;
  std::unique_ptr<grpc::experimental::ExternalConnectionAcceptor> grpc_acceptor_;
  std::unique_ptr<grpc::Server> grpc_server_;
  std::jthread accept_thread_;
};

}  // namespace flockfork
