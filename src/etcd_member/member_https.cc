#include "etcd_member/member_https.h"

#include <arpa/inet.h>
#include <openssl/ssl.h>

#include <array>
#include <future>
#include <list>
#include <sstream>

#include "base/fd_wait.h"

namespace flockfork {
namespace {

using Session = std::unique_ptr<SSL, decltype(&SSL_free)>;

// Each applies to one system call. An etcd member accepts connections before it answers them.
constexpr timeval kHandshakeTimeout = {.tv_sec = 1};
constexpr timeval kTransferTimeout = {.tv_sec = 20};
constexpr Duration kStopCheckInterval = 50ms;
constexpr std::string_view kSuccessStatus = "HTTP/1.0 200 OK";
constexpr std::string_view kHeaderEnd = "\r\n\r\n";

sockaddr_in MakeSocketAddress(const EtcdEndpoint& endpoint) {
  return {AF_INET, htons(endpoint.port), {inet_addr(endpoint.address.c_str())}};
}

void SetTimeout(const UniqueFd& connection, const timeval& timeout) {
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(connection.Get(), SOL_SOCKET, option, &timeout, sizeof timeout);
  }
}

// Returns null on failure.
Session RunHandshake(SSL_CTX* context, const UniqueFd& connection, int (*run_handshake)(SSL*)) {
  Session session(SSL_new(context), SSL_free);
  if (session != nullptr &&
      (SSL_set_fd(session.get(), connection.Get()) != 1 || run_handshake(session.get()) != 1)) {
    session.reset();
  }
  return session;
}

bool SendMessage(const Session& session, std::string_view first_line, std::string_view body) {
  size_t size_bytes = 0;
  const std::string header = std::string(first_line).append(kHeaderEnd);
  return SSL_write_ex(session.get(), header.data(), header.size(), &size_bytes) == 1 &&
         (body.empty() || SSL_write_ex(session.get(), body.data(), body.size(), &size_bytes) == 1);
}

// Returns false at the end of the stream or on an error.
bool AppendReceivedBytes(const Session& session, std::string& text) {
  std::array<char, 16 << 10> buffer{};
  const int size_bytes = SSL_read(session.get(), buffer.data(), buffer.size());
  if (size_bytes > 0) text.append(buffer.data(), size_bytes);
  return size_bytes > 0;
}

}  // namespace

absl::StatusOr<UniqueFd> CreateListener(const EtcdEndpoint& endpoint) {
  UniqueFd listener(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int is_enabled = 1;
  setsockopt(listener.Get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  const sockaddr_in address = MakeSocketAddress(endpoint);
  if (bind(listener.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      listen(listener.Get(), SOMAXCONN) != 0) {
    return MakeErrnoError("cannot listen on %s:%d", endpoint.address, endpoint.port);
  }
  return listener;
}

absl::StatusOr<MemberHttps> MemberHttps::Create(const DaemonConfig::Tls& files) {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (context == nullptr || SSL_CTX_load_verify_file(context.get(), files.ca_path.c_str()) != 1 ||
      SSL_CTX_use_certificate_chain_file(context.get(), files.certificate_path.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context.get(), files.key_path.c_str(), SSL_FILETYPE_PEM) != 1) {
    return absl::FailedPreconditionError(
        "cannot load tls.ca, tls.certificate or tls.key; `flockfork doctor` names the cause");
  }
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  return MemberHttps(std::move(context));
}

absl::StatusOr<std::string> MemberHttps::FetchBody(const EtcdEndpoint& endpoint,
                                                   const std::string& path) const {
  const std::string name = absl::StrCat(endpoint.address, ":", endpoint.port);
  const UniqueFd connection(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  SetTimeout(connection, kHandshakeTimeout);
  const sockaddr_in address = MakeSocketAddress(endpoint);
  if (connect(connection.Get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return absl::UnavailableError(name + " does not answer");
  }
  const Session session = RunHandshake(context_.get(), connection, SSL_connect);
  if (session == nullptr) return absl::UnavailableError("TLS handshake with " + name + " failed");
  SetTimeout(connection, kTransferTimeout);
  std::string response;
  if (SendMessage(session, "GET " + path + " HTTP/1.0", "")) {
    while (AppendReceivedBytes(session, response)) continue;
  }
  const size_t header_bytes = response.find(kHeaderEnd);
  const bool is_complete = (SSL_get_shutdown(session.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
  if (!is_complete || !response.starts_with(kSuccessStatus) || header_bytes == std::string::npos) {
    return absl::UnavailableError(absl::StrCat("the request for ", name, path, " failed"));
  }
  response.erase(0, header_bytes + kHeaderEnd.size());
  return response;
}

void MemberHttps::ServeRequests(int listener_fd, const Handler& get_body,
                                const std::stop_token& stop_token) const {
  std::list<std::future<void>> connections;
  while (!stop_token.stop_requested()) {
    connections.remove_if(
        [](const auto& future) { return future.wait_for(0s) == std::future_status::ready; });
    if (!WaitForFdEvents(listener_fd, POLLIN, Clock::now() + kStopCheckInterval)) continue;
    constexpr size_t kMaxConnectionCount = 32;
    UniqueFd connection(accept4(listener_fd, nullptr, nullptr, SOCK_CLOEXEC));
    if (!connection.IsValid() || connections.size() == kMaxConnectionCount) continue;
    connections.push_back(std::async(std::launch::async, &MemberHttps::ServeConnection, this,
                                     std::move(connection), std::cref(get_body)));
  }
}

void MemberHttps::ServeConnection(UniqueFd connection, const Handler& get_body) const {
  SetTimeout(connection, kHandshakeTimeout);
  const Session session = RunHandshake(context_.get(), connection, SSL_accept);
  if (session == nullptr) return;
  SetTimeout(connection, kTransferTimeout);
  std::string request;
  while (!request.ends_with(kHeaderEnd)) {
    if (!AppendReceivedBytes(session, request)) return;
  }
  std::string method;
  std::string path;
  std::istringstream(request) >> method >> path;
  const absl::StatusOr<std::string> body = get_body(path);
  if (body.ok() && SendMessage(session, kSuccessStatus, *body)) SSL_shutdown(session.get());
}

}  // namespace flockfork
