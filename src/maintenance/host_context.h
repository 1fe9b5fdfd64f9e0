#pragma once

#include <memory>
#include <string>

#include "base/peer_identity.h"
#include "base/status.h"
#include "metrics/metrics.h"
#include "results/data_directory.h"
#include "results/replica_client.h"
#include "rpc/channel_pool.h"
#include "store/etcd/etcd_client.h"
#include "store/host_directory.h"
#include "store/host_registry.h"

namespace flockfork {

class ParentService;

// The limit for each step of an administrative operation. It covers an election in etcd.
inline TimePoint GetEtcdDeadline() { return Clock::now() + 5s; }

// The daemon's shared objects.
struct HostContext {
  const std::string& GetHostName() const { return registry.GetHost().name(); }
  ReplicaClient MakeReplicaClient() const {
    return {registry.GetHost(), data_directory, channels, hosts, read_balancer};
  }

  EtcdClient& etcd;
  ChannelPool& channels;
  HostRegistry& registry;
  HostDirectory& hosts;
  DataDirectory& data_directory;
  ParentService& parents;
  std::shared_ptr<ReadBalancer> read_balancer = std::make_shared<ReadBalancer>();
};

// A finished fork expires once its results are all collected and it is either older than
// `max_age` or not among the newest `max_fork_count` finished forks.
struct RetentionRule {
  Duration max_age = 24h;
  size_t max_fork_count = 1000;
};

struct AdminOptions {
  std::string socket_path;
  std::string metrics_address = "127.0.0.1";
  uint16_t metrics_port = 0;  // 0 disables the HTTP endpoint.
  MetricSource paging_metrics;
  RetentionRule retention;
  // Returns the result of ReadContainerId for the peer of a connection.
  std::function<absl::StatusOr<std::string>(int connection_fd, const PeerIdentity& peer)>
      read_container_id = [](int, const PeerIdentity&) { return std::string(); };
};

}  // namespace flockfork
