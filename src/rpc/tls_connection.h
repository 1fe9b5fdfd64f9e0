// Mutually authenticated TLS connections without gRPC, for bulk data. They cost a fraction of the
// processor time of a gRPC stream; see journal/task-transport.md.
#pragma once

#include <absl/status/statusor.h>
#include <openssl/types.h>

#include <memory>
#include <span>

#include "base/time.h"
#include "base/unique_fd.h"
#include "proto/records.pb.h"

namespace flockfork {

struct TlsFiles;

// Precedes the handshake, and so tells such a connection to the control port from one of gRPC.
inline constexpr char kTlsConnectionMarker = 'F';

// The end of the stream is an error, and every error is final. Not thread-safe.
class TlsConnection {
 public:
  int GetFd() const { return socket_.Get(); }

  // These two return 0 instead of blocking. WriteSome must then be repeated with the same bytes.
  absl::StatusOr<size_t> ReadSome(std::span<std::byte> buffer);
  absl::StatusOr<size_t> WriteSome(std::span<const std::byte> bytes);
  // Passes the buffered writes to the socket. Returns false instead of blocking.
  absl::StatusOr<bool> FlushWrites();

  absl::Status ReadFully(std::span<std::byte> buffer, TimePoint deadline);

 private:
  friend class TlsContext;
  using Session = std::unique_ptr<SSL, void (*)(SSL*)>;

  TlsConnection(UniqueFd socket, Session session)
      : socket_(std::move(socket)), session_(std::move(session)) {}

  // Converts the result of an SSL function.
  absl::StatusOr<size_t> CheckResult(int result) const;
  absl::Status WaitForSocket(TimePoint deadline) const;

  UniqueFd socket_;
  Session session_;
};

// Thread-safe.
class TlsContext {
 public:
  static absl::StatusOr<TlsContext> Create(const TlsFiles& files);

  // Connects to the control port of `host`.
  absl::StatusOr<TlsConnection> Connect(const proto::HostReference& host, TimePoint deadline) const;
  // `socket` is non-blocking, and its marker has been read.
  absl::StatusOr<TlsConnection> Accept(UniqueFd socket, TimePoint deadline) const;

 private:
  explicit TlsContext(std::shared_ptr<SSL_CTX> context) : context_(std::move(context)) {}

  absl::StatusOr<TlsConnection> RunHandshake(UniqueFd socket, int (*run_step)(SSL*),
                                             TimePoint deadline) const;

  std::shared_ptr<SSL_CTX> context_;
};

}  // namespace flockfork
