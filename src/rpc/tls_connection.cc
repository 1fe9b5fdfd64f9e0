#include "rpc/tls_connection.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/fd_wait.h"
#include "base/status.h"
#include "rpc/grpc_runtime.h"
#include "rpc/tls_files.h"

namespace flockfork {
namespace {

// Without a buffer, each record of 16 KiB costs one system call to send and two to receive.
constexpr int kSocketBufferBytes = 128 << 10;

absl::Status MakeTlsError(absl::string_view operation) {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return absl::UnavailableError(absl::StrCat(
      operation, " failed: ", reason != nullptr ? reason : "the connection is closed"));
}

}  // namespace

absl::StatusOr<size_t> TlsConnection::CheckResult(int result) const {
  if (result > 0) return result;
  const int error = SSL_get_error(session_.get(), result);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return 0;
  return MakeTlsError("TLS");
}

absl::Status TlsConnection::WaitForSocket(TimePoint deadline) const {
  const int16_t events = SSL_want_write(session_.get()) ? POLLOUT : POLLIN;
  if (WaitForFdEvents(socket_.Get(), events, deadline)) return absl::OkStatus();
  return absl::DeadlineExceededError("the TLS peer did not answer before the deadline");
}

absl::StatusOr<size_t> TlsConnection::ReadSome(std::span<std::byte> buffer) {
  return CheckResult(SSL_read(session_.get(), buffer.data(), static_cast<int>(buffer.size())));
}

absl::StatusOr<size_t> TlsConnection::WriteSome(std::span<const std::byte> bytes) {
  return CheckResult(SSL_write(session_.get(), bytes.data(), static_cast<int>(bytes.size())));
}

absl::StatusOr<bool> TlsConnection::FlushWrites() {
  BIO* buffer = SSL_get_wbio(session_.get());
  if (BIO_flush(buffer) > 0) return true;
  if (BIO_should_retry(buffer)) return false;
  return MakeTlsError("TLS");
}

absl::Status TlsConnection::ReadFully(std::span<std::byte> buffer, TimePoint deadline) {
  while (!buffer.empty()) {
    FF_ASSIGN_OR_RETURN(const size_t size_bytes, ReadSome(buffer));
    if (size_bytes == 0) FF_RETURN_IF_ERROR(WaitForSocket(deadline));
    buffer = buffer.subspan(size_bytes);
  }
  return absl::OkStatus();
}

absl::StatusOr<TlsContext> TlsContext::Create(const TlsFiles& files) {
  std::shared_ptr<SSL_CTX> owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_set_num_tickets(context, 0) != 1 ||
      SSL_CTX_load_verify_file(context, files.ca_path.c_str()) != 1 ||
      SSL_CTX_use_certificate_chain_file(context, files.certificate_path.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, files.key_path.c_str(), SSL_FILETYPE_PEM) != 1) {
    return MakeTlsError("loading " + files.certificate_path);
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_NO_AUTO_CHAIN);
  // Frames carry their sizes. An alert in reply to the peer's shutdown(2) would end its wait for
  // this side's close.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  return TlsContext(std::move(owner));
}

absl::StatusOr<TlsConnection> TlsContext::Connect(const proto::HostReference& host,
                                                  TimePoint deadline) const {
  const sockaddr_in address{
      AF_INET, htons(host.control_port()), {inet_addr(host.address().c_str())}};
  UniqueFd connection(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int fd = connection.Get();
  const bool is_started =
      connection.IsValid() &&
      (connect(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 ||
       errno == EINPROGRESS);
  // send(2) reports the result of the connection attempt.
  if (!is_started || !WaitForFdEvents(fd, POLLOUT, deadline) ||
      send(fd, &kTlsConnectionMarker, 1, MSG_NOSIGNAL) != 1) {
    return MakeErrnoError("connecting to %s:%d failed", host.address(), host.control_port());
  }
  FF_RETURN_IF_ERROR(SetLowLatencyOptions(fd));
  return RunHandshake(std::move(connection), SSL_connect, deadline);
}

absl::StatusOr<TlsConnection> TlsContext::Accept(UniqueFd socket, TimePoint deadline) const {
  return RunHandshake(std::move(socket), SSL_accept, deadline);
}

absl::StatusOr<TlsConnection> TlsContext::RunHandshake(UniqueFd socket, int (*run_step)(SSL*),
                                                       TimePoint deadline) const {
  TlsConnection connection(std::move(socket), {SSL_new(context_.get()), SSL_free});
  SSL* session = connection.session_.get();
  BIO* buffer = session != nullptr ? BIO_new(BIO_f_buffer()) : nullptr;
  if (buffer == nullptr) return MakeTlsError("creating a TLS session");
  BIO_push(buffer, BIO_new_socket(connection.GetFd(), BIO_NOCLOSE));
  BIO_set_buffer_size(buffer, kSocketBufferBytes);
  SSL_set_bio(session, buffer, buffer);
  while (true) {
    FF_ASSIGN_OR_RETURN(const size_t result, connection.CheckResult(run_step(session)));
    if (result > 0) return connection;
    FF_RETURN_IF_ERROR(connection.WaitForSocket(deadline));
  }
}

}  // namespace flockfork
