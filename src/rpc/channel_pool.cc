#include "rpc/channel_pool.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <thread>

#include "base/machine.h"
#include "base/status.h"
#include "rpc/grpc_runtime.h"
#include "rpc/status.h"

namespace flockfork {
namespace {

// Above the largest fork with its spare hosts, so that one fork never evicts its own channels.
constexpr size_t kMaxCachedChannels = 320;
// An open connection holds 200 KiB, and a new one costs about 2 ms.
constexpr std::chrono::milliseconds kIdleTimeout = 60s;
constexpr size_t kMaxConnectingThreads = 8;
constexpr Duration kConnectingTimeout = 500ms;
constexpr int kKeepaliveIntervalMs = 3000;
constexpr int kKeepaliveTimeoutMs = 7000;
// etcd closes a connection that pings more often than every 5 s.
constexpr int kEtcdKeepaliveIntervalMs = 10000;

// For both ends. A fixed window replaces gRPC's estimate of the bandwidth-delay product, whose
// pings triple the packets and wake-ups of a small call. It allows 10 Gbit/s at a round trip of
// 3 ms.
constexpr auto kFlowControlArguments = std::to_array<std::pair<const char*, int>>({
    {GRPC_ARG_HTTP2_BDP_PROBE, 0},
    {GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, 4 << 20},
    {GRPC_ARG_HTTP2_MAX_FRAME_SIZE, 1 << 20},
});

std::string GetControlEndpoint(const proto::HostReference& host) {
  return absl::StrCat(host.address(), ":", host.control_port());
}

// The scheme ipv4: bypasses the resolver.
std::string MakeTarget(const std::string& endpoint) {
  in_addr address{};
  const bool is_numeric =
      inet_pton(AF_INET, endpoint.substr(0, endpoint.rfind(':')).c_str(), &address) == 1;
  return (is_numeric ? "ipv4:" : "dns:///") + endpoint;
}

// gRPC sets up TLS on the thread that asks for a connection, and runs the handshake on any thread
// that waits.
void ConnectChannels(const std::vector<std::shared_ptr<grpc::Channel>>& channels) {
  for (const auto& channel : channels) channel->GetState(/*try_to_connect=*/true);
  const gpr_timespec deadline = ToGrpcDeadline(Clock::now() + kConnectingTimeout);
  for (const auto& channel : channels) channel->WaitForConnected(deadline);
}

}  // namespace

grpc::ChannelArguments MakeChannelArguments(int keepalive_interval_ms) {
  grpc::ChannelArguments arguments;
  arguments.SetSslTargetNameOverride(kPoolServerName);
  arguments.SetMaxReceiveMessageSize(kMaxRpcMessageBytes);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
  arguments.SetInt(GRPC_ARG_SERVICE_CONFIG_DISABLE_RESOLUTION, 1);
  // gRPC's retry filter aborts the process if a stream ends without a status.
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  // A shared subchannel would carry its back-off over to the host's next incarnation.
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 1000);
  // Despite its name, this is the timeout of one connection attempt.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 5000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, keepalive_interval_ms);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kKeepaliveTimeoutMs);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  arguments.SetInt(GRPC_ARG_CLIENT_IDLE_TIMEOUT_MS, static_cast<int>(kIdleTimeout.count()));
  for (const auto& [name, value] : kFlowControlArguments) arguments.SetInt(name, value);
  return arguments;
}

absl::StatusOr<std::unique_ptr<ChannelPool>> ChannelPool::Create(const TlsFiles& files) {
  ConfigureGrpcRuntime();
  FF_ASSIGN_OR_RETURN(const grpc::SslCredentialsOptions pem, LoadTlsFiles(files));
  FF_ASSIGN_OR_RETURN(TlsContext tls_context, TlsContext::Create(files));
  return std::unique_ptr<ChannelPool>(new ChannelPool(pem, std::move(tls_context)));
}

ChannelPool::ChannelPool(const grpc::SslCredentialsOptions& pem, TlsContext tls_context)
    : tls_context_(std::move(tls_context)), channel_credentials_(grpc::SslCredentials(pem)) {
  grpc::SslServerCredentialsOptions options(
      GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  options.pem_root_certs = pem.pem_root_certs;
  options.pem_key_cert_pairs.push_back({pem.pem_private_key, pem.pem_cert_chain});
  server_credentials_ = grpc::SslServerCredentials(options);
}

std::shared_ptr<grpc::Channel> ChannelPool::GetChannel(const proto::HostReference& host) {
  const std::string endpoint = GetControlEndpoint(host);
  const absl::MutexLock lock(&mutex_);
  if (channels_.size() == kMaxCachedChannels && !channels_.contains(endpoint)) {
    channels_.erase(std::ranges::min_element(
        channels_, {}, [](const auto& entry) { return entry.second.last_use_time; }));
  }
  CachedChannel& cached = channels_[endpoint];
  cached.last_use_time = Clock::now();
  if (cached.channel == nullptr ||
      (host.incarnation() != 0 && cached.incarnation != host.incarnation())) {
    cached.incarnation = host.incarnation();
    cached.channel = grpc::CreateCustomChannel(MakeTarget(endpoint), channel_credentials_,
                                               MakeChannelArguments(kKeepaliveIntervalMs));
  }
  return cached.channel;
}

void ChannelPool::StartConnecting(std::span<const proto::HostReference> hosts) {
  const size_t thread_count = std::min<size_t>(GetUsableCoreCount(), kMaxConnectingThreads);
  std::vector<std::vector<std::shared_ptr<grpc::Channel>>> shares(thread_count);
  size_t idle_count = 0;
  for (auto host = hosts.rbegin(); host != hosts.rend(); ++host) {
    std::shared_ptr<grpc::Channel> channel = GetChannel(*host);
    if (channel->GetState(/*try_to_connect=*/false) != GRPC_CHANNEL_IDLE) continue;
    shares[idle_count++ % thread_count].push_back(std::move(channel));
  }
  for (auto& share : shares) {
    if (!share.empty()) std::thread(ConnectChannels, std::move(share)).detach();
  }
}

bool ChannelPool::DropConnectingChannel(const proto::HostReference& host) {
  if (GetChannel(host)->GetState(/*try_to_connect=*/false) != GRPC_CHANNEL_CONNECTING) return false;
  const absl::MutexLock lock(&mutex_);
  channels_.erase(GetControlEndpoint(host));
  return true;
}

void ChannelPool::CloseIdleChannels() {
  const TimePoint idle_time = Clock::now() - kIdleTimeout;
  const absl::MutexLock lock(&mutex_);
  absl::erase_if(channels_,
                 [idle_time](const auto& entry) { return entry.second.last_use_time < idle_time; });
}

std::shared_ptr<grpc::Channel> ChannelPool::CreateEtcdChannel(const std::string& endpoint) const {
  return grpc::CreateCustomChannel(MakeTarget(endpoint), channel_credentials_,
                                   MakeChannelArguments(kEtcdKeepaliveIntervalMs));
}

absl::StatusOr<std::unique_ptr<grpc::Server>> ChannelPool::StartServer(
    const std::string& address, uint16_t port, const std::vector<grpc::Service*>& services) const {
  const std::string endpoint = absl::StrCat(address, ":", port);
  grpc::ServerBuilder builder;
  builder.AddListeningPort(endpoint, server_credentials_);
  std::unique_ptr<grpc::Server> server = BuildServer(builder, services);
  if (server == nullptr) {
    return absl::UnavailableError(absl::StrCat(
        "cannot listen on ", endpoint,
        ": check that the address belongs to this machine and that control_port is free"));
  }
  return server;
}

std::unique_ptr<grpc::Server> BuildServer(grpc::ServerBuilder& builder,
                                          const std::vector<grpc::Service*>& services) {
  builder.SetMaxReceiveMessageSize(kMaxRpcMessageBytes);
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  builder.AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, kKeepaliveIntervalMs);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kKeepaliveTimeoutMs);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0);
  // Frees the connections of clients that died between calls, when no keepalive runs.
  builder.AddChannelArgument(GRPC_ARG_MAX_CONNECTION_IDLE_MS,
                             static_cast<int>(3 * kIdleTimeout.count()));
  for (const auto& [name, value] : kFlowControlArguments) builder.AddChannelArgument(name, value);
  for (grpc::Service* service : services) builder.RegisterService(service);
  return builder.BuildAndStart();
}

}  // namespace flockfork
