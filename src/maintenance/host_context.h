#pragma once

#include <map>
#include <memory>
#include <stop_token>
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

class ImageService;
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
  ImageService* images = nullptr;  // Null only in tests.
  std::shared_ptr<ReadBalancer> read_balancer = std::make_shared<ReadBalancer>();
};

// A finished fork expires once its results are all collected and it is either older than
// `max_age` or not among the newest `max_fork_count` finished forks.
struct RetentionRule {
  Duration max_age = 24h;
  size_t max_fork_count = 1000;
};

// Work of later directories, which the janitor repeats every few seconds.
struct JanitorDuties {
  using Duty = std::function<absl::Status(const std::stop_token&)>;

  std::map<std::string, Duty> pool_duties;  // By name. On the elected host, each on its own thread.
  std::vector<std::function<void()>> host_duties;  // On every host, on one thread.
};

struct AdminOptions {
  std::string socket_path;
  std::string metrics_address = "127.0.0.1";
  uint16_t metrics_port = 0;  // 0 disables the HTTP endpoint.
  MetricSource paging_metrics;
  RetentionRule retention;
  JanitorDuties duties;
  std::function<absl::Status(int connection_fd, const PeerIdentity& peer,
                             const std::string& container_id)>
      serve_job_call;
  // Returns the result of ReadContainerId for the peer of a connection.
  std::function<absl::StatusOr<std::string>(int connection_fd, const PeerIdentity& peer)>
      read_container_id = [](int, const PeerIdentity&) { return std::string(); };
};

}  // namespace flockfork
