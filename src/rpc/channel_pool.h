#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>
#include <grpcpp/grpcpp.h>

#include <memory>
#include <span>
#include <string>

#include "base/time.h"
#include "proto/records.pb.h"
#include "rpc/tls_connection.h"
#include "rpc/tls_files.h"

namespace flockfork {

// Every certificate of a pool, those of etcd included, has this DNS subject alternative name. A
// peer is trusted because the pool's authority signed its certificate, whatever its address.
inline constexpr char kPoolServerName[] = "flockfork";

// A message of 16 MiB, or a descriptor, with its envelope.
inline constexpr int kMaxRpcMessageBytes = 64 << 20;

// Mutually authenticated connections to the other hosts and to etcd. Thread-safe.
class ChannelPool {
 public:
  // Fails as LoadTlsFiles does.
  static absl::StatusOr<std::unique_ptr<ChannelPool>> Create(const TlsFiles& files);

  // Returns the cached channel to this incarnation of `host`, or to any if that is 0. Does not
  // block: the first call connects. A call in progress fails about 10 s after the peer stops
  // responding.
  std::shared_ptr<grpc::Channel> GetChannel(const proto::HostReference& host);

  // Starts connecting to those of `hosts` that have no connection, on several cores and last host
  // first. Does not block. A connection costs about 4 ms of processor time, which a thread that
  // calls many new hosts would otherwise spend one after another.
  void StartConnecting(std::span<const proto::HostReference> hosts);

  // Drops the channel to `host` and returns true if it is still connecting. TCP repeats a lost SYN
  // only after 1 s, and a new channel sends one at once.
  bool DropConnectingChannel(const proto::HostReference& host);

  // Drops the channels that nobody has asked for in 60 s. Calls in progress continue.
  void CloseIdleChannels();

  // Returns a new channel to `endpoint`, which is ADDRESS:PORT or NAME:PORT.
  std::shared_ptr<grpc::Channel> CreateEtcdChannel(const std::string& endpoint) const;

  // Starts a server on `address`:`port` that requires the pool's certificate from each client.
  // The synchronous `services` must outlive it. Each call in progress occupies one thread.
  absl::StatusOr<std::unique_ptr<grpc::Server>> StartServer(
      const std::string& address, uint16_t port, const std::vector<grpc::Service*>& services) const;

  const std::shared_ptr<grpc::ServerCredentials>& GetServerCredentials() const {
    return server_credentials_;
  }
  const TlsContext& GetTlsContext() const { return tls_context_; }

 private:
  struct CachedChannel {
    uint64_t incarnation = 0;
    TimePoint last_use_time;
    std::shared_ptr<grpc::Channel> channel;
  };

  ChannelPool(const grpc::SslCredentialsOptions& pem, TlsContext tls_context);

  const TlsContext tls_context_;
  std::shared_ptr<grpc::ChannelCredentials> channel_credentials_;
  std::shared_ptr<grpc::ServerCredentials> server_credentials_;
  absl::Mutex mutex_;
  absl::flat_hash_map<std::string, CachedChannel> channels_
      ABSL_GUARDED_BY(mutex_);  // Keyed by ADDRESS:PORT.
};

// Applies the pool's limits to `builder`, and starts its server. Returns null on failure.
std::unique_ptr<grpc::Server> BuildServer(grpc::ServerBuilder& builder,
                                          const std::vector<grpc::Service*>& services);

// Returns the arguments of every channel that a ChannelPool creates.
grpc::ChannelArguments MakeChannelArguments(int keepalive_interval_ms);

}  // namespace flockfork
