#include "etcd_member/member_https.h"

#include <httplib.h>

#include "base/status.h"
#include "base/time.h"

namespace flockfork {
namespace {

// Includes the handshake, because an etcd member accepts connections before it answers them.
constexpr Duration kConnectionTimeout = 1s;
constexpr Duration kTransferTimeout = 20s;  // For each system call.
constexpr Duration kStopCheckInterval = 50ms;
constexpr size_t kServerThreadCount = 16;

absl::Status MakeCertificateError() {
  return absl::FailedPreconditionError(
      "cannot load tls.ca, tls.certificate or tls.key; `flockfork doctor` names the cause");
}

// httplib's own stop() would shut the listening socket down.
class SharedListenerServer : public httplib::SSLServer {
 public:
  using SSLServer::SSLServer;

  void ServeRequests(int listener_fd, const std::stop_token& stop_token) {
    svr_sock_ = listener_fd;
    set_idle_interval(kStopCheckInterval);
    new_task_queue = [&] { return new ConnectionQueue(svr_sock_, stop_token); };
    listen_after_bind();
  }

 private:
  // The accept loop calls one of these methods in each iteration, and ends once it has no socket.
  class ConnectionQueue : public httplib::ThreadPool {
   public:
    ConnectionQueue(std::atomic<int>& listener_fd, std::stop_token stop_token)
        : ThreadPool(kServerThreadCount),
          listener_fd_(listener_fd),
          stop_token_(std::move(stop_token)) {}

    void enqueue(std::function<void()> serve_connection) override {
      ThreadPool::enqueue(std::move(serve_connection));
      on_idle();
    }
    void on_idle() override {
      if (stop_token_.stop_requested()) listener_fd_ = INVALID_SOCKET;
    }

   private:
    std::atomic<int>& listener_fd_;
    std::stop_token stop_token_;
  };
};

}  // namespace

absl::StatusOr<std::string> FetchBody(const DaemonConfig::Tls& tls, const EtcdEndpoint& endpoint,
                                      const std::string& path) {
  httplib::SSLClient client(endpoint.address, endpoint.port, tls.certificate_path, tls.key_path);
  if (!client.is_valid() ||
      SSL_CTX_load_verify_file(client.ssl_context(), tls.ca_path.c_str()) != 1) {
    return MakeCertificateError();
  }
  // As between daemons, any certificate of the pool is accepted, whatever address it names.
  client.enable_server_certificate_verification(false);
  SSL_CTX_set_verify(client.ssl_context(), SSL_VERIFY_PEER, nullptr);
  client.set_connection_timeout(kConnectionTimeout);
  client.set_read_timeout(kTransferTimeout);
  client.set_tcp_nodelay(true);
  httplib::Result result = client.Get(path);
  if (result && result->status == 200) return std::move(result->body);
  const std::string name = absl::StrCat(endpoint.address, ":", endpoint.port);
  if (result.error() == httplib::Error::SSLConnection) {
    return absl::UnavailableError("TLS handshake with " + name + " failed");
  }
  return absl::UnavailableError(absl::StrCat(name, " does not answer"));
}

absl::StatusOr<UniqueFd> CreateListener(const EtcdEndpoint& endpoint) {
  UniqueFd listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  for (const auto& [level, option] :
       {std::pair{SOL_SOCKET, SO_REUSEADDR}, {SOL_TCP, TCP_NODELAY}}) {
    setsockopt(listener.Get(), level, option, &is_enabled, sizeof is_enabled);
  }
  const sockaddr_in address{AF_INET, htons(endpoint.port), {inet_addr(endpoint.address.c_str())}};
  if (bind(listener.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      listen(listener.Get(), SOMAXCONN) != 0) {
    return MakeErrnoError("cannot listen on %s:%d", endpoint.address, endpoint.port);
  }
  return listener;
}

absl::StatusOr<std::jthread> StartHttpsServer(const DaemonConfig::Tls& tls, int listener_fd,
                                              BodyReader get_body) {
  auto server = std::make_unique<SharedListenerServer>(tls.certificate_path.c_str(),
                                                       tls.key_path.c_str(), tls.ca_path.c_str());
  if (!server->is_valid()) return MakeCertificateError();
  server->set_read_timeout(kConnectionTimeout).set_write_timeout(kTransferTimeout);
  server->set_keep_alive_max_count(1).set_keep_alive_timeout(1);
  server->Get(".*", [get_body = std::move(get_body)](const httplib::Request& request,
                                                     httplib::Response& response) {
    absl::StatusOr<std::string> body = get_body(request.path);
    response.status = body.ok() ? 200 : 404;
    response.set_header("Content-Type", "application/octet-stream");
    if (body.ok()) response.body = *std::move(body);
  });
  return std::jthread([server = std::move(server), listener_fd](const std::stop_token& stop_token) {
    server->ServeRequests(listener_fd, stop_token);
  });
}

}  // namespace flockfork
