// The members that etcd_endpoints names.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "base/status.h"
#include "config/daemon_config.h"

namespace flockfork {

// A member's name is its address. Its peer port and its report port follow its client port.
struct EtcdMember {
  const std::string& GetName() const { return client_endpoint.address; }
  std::string GetClientUrl() const;
  std::string GetPeerUrl() const;
  EtcdEndpoint GetReportEndpoint() const;

  EtcdEndpoint client_endpoint;
};

struct EtcdCluster {
  // Returns FailedPrecondition unless this host runs a member.
  static absl::StatusOr<EtcdCluster> Create(const DaemonConfig& config);

  const EtcdMember& GetSelf() const { return members[self_index]; }
  // Returns the options with which both etcd and `etcdctl snapshot restore` create a cluster.
  std::vector<std::string> GetBootstrapArguments(const std::string& cluster_token) const;
  absl::StatusOr<nlohmann::json> RunEtcdctl(const std::string& client_url,
                                            const std::vector<std::string>& arguments,
                                            std::string_view input = {}) const;
  // Has `member` write `value`, unless `key` has left `mod_revision`. That is 0 for an absent key.
  absl::Status PutIfUnchanged(const EtcdMember& member, std::string_view key, int64_t mod_revision,
                              std::string_view value, int64_t lease_id = 0) const;

  DaemonConfig::Tls tls;
  std::vector<EtcdMember> members;
  size_t self_index = 0;
};

}  // namespace flockfork
