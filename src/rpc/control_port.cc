#include "rpc/control_port.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>

#include "base/status.h"
#include "rpc/grpc_runtime.h"
#include "rpc/tls_connection.h"

namespace flockfork {
namespace {

// A connection that is silent for this long goes to gRPC, which has a handshake timeout.
constexpr int kFirstByteTimeoutSeconds = 5;

}  // namespace

absl::StatusOr<std::unique_ptr<ControlPort>> ControlPort::Open(
    const ChannelPool& channels, const std::string& address, uint16_t port,
    const std::vector<grpc::Service*>& services, TlsHandler tls_handler) {
  std::unique_ptr<ControlPort> result(new ControlPort());
  result->listener_.Reset(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int fd = result->listener_.Get();
  const int is_enabled = 1;
  const sockaddr_in endpoint{AF_INET, htons(port), {inet_addr(address.c_str())}};
  if (setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(int)) != 0 ||
      setsockopt(fd, IPPROTO_TCP, TCP_DEFER_ACCEPT, &kFirstByteTimeoutSeconds, sizeof(int)) != 0 ||
      bind(fd, reinterpret_cast<const sockaddr*>(&endpoint), sizeof endpoint) != 0 ||
      listen(fd, SOMAXCONN) != 0) {
    return MakeErrnoError(
        "cannot listen on %s:%d: check that the address belongs to this machine and that "
        "control_port is free",
        address, port);
  }
  FF_RETURN_IF_ERROR(SetLowLatencyOptions(fd));  // Accepted sockets inherit them.

  grpc::ServerBuilder builder;
  result->grpc_acceptor_ = builder.experimental().AddExternalConnectionAcceptor(
      grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD,
      channels.GetServerCredentials());
  result->grpc_server_ = BuildServer(builder, services);
  if (result->grpc_server_ == nullptr)
    return absl::InternalError("starting the gRPC server failed");
  result->tls_handler_ = std::move(tls_handler);
  result->accept_thread_ = std::jthread(&ControlPort::AcceptConnections, result.get());
  return result;
}

ControlPort::~ControlPort() {
  shutdown(listener_.Get(), SHUT_RDWR);  // Makes accept4 fail with EINVAL.
}

void ControlPort::AcceptConnections() {
  pthread_setname_np(pthread_self(), "ff-control-port");
  while (true) {
    UniqueFd connection(accept4(listener_.Get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    char first_byte = 0;
    if (!connection.IsValid()) {
      if (errno == EINVAL) return;
      std::this_thread::sleep_for(1ms);  // Out of descriptors or memory.
    } else if (recv(connection.Get(), &first_byte, 1, MSG_PEEK) == 1 &&
               first_byte == kTlsConnectionMarker) {
      recv(connection.Get(), &first_byte, 1, 0);
      tls_handler_(std::move(connection));
    } else {
      grpc::experimental::ExternalConnectionAcceptor::NewConnectionParameters parameters{
          listener_.Get(), connection.Release()};
      grpc_acceptor_->HandleNewConnection(&parameters);
    }
  }
}

}  // namespace flockfork
