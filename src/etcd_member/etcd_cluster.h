// The members that etcd_endpoints names, and the requests that a starting member sends to etcd.
#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "etcd_member/etcd_log.h"
#include "etcd_member/member_https.h"

namespace flockfork {

// A member's name is its address. Its peer port and its report port follow its client port.
struct EtcdMember {
  const std::string& GetName() const { return client_endpoint.address; }
  std::string GetClientUrl() const;
  std::string GetPeerUrl() const;
  EtcdEndpoint GetReportEndpoint() const;
  // Returns std::nullopt unless the member runs an etcd that has been part of a quorum.
  std::optional<nlohmann::json> FetchRaftStatus(const MemberHttps& https) const;

  EtcdEndpoint client_endpoint;
};

struct EtcdCluster {
  // Returns FailedPrecondition unless this host runs a member.
  static absl::StatusOr<EtcdCluster> Create(const DaemonConfig& config);

  const EtcdMember& GetSelf() const { return members[self_index]; }
  // Returns the options with which both etcd and `etcdctl snapshot restore` create a cluster.
  std::vector<std::string> GetBootstrapArguments(const std::string& cluster_token) const;
  absl::StatusOr<nlohmann::json> RunEtcdctl(const std::string& client_url,
                                            const std::vector<std::string>& arguments) const;

  DaemonConfig::Tls tls;
  std::vector<EtcdMember> members;
  size_t self_index = 0;
};

// Another member that has reported being the leader.
class EtcdLeader {
 public:
  static std::optional<EtcdLeader> FindLeader(const EtcdCluster& cluster, const MemberHttps& https);

  // Commits an entry while this member is stopped. A majority without this member then has every
  // committed entry, so that no vote or acknowledgement that it has forgotten matters any more.
  absl::Status CommitBarrier() const;
  // Returns whether this member is still listed under the IDs of `log`, and `log` has every entry
  // that the leader will not send again.
  absl::StatusOr<bool> CanContinueLog(const LogState& log) const;
  // Gives this member a new ID, and returns the value of --initial-cluster with which it joins.
  // `former_id` identifies it after a change of its address. Safe to repeat after any failure.
  absl::StatusOr<std::string> ReplaceMember(uint64_t former_id) const;

 private:
  EtcdLeader(const EtcdCluster& cluster, std::string client_url, nlohmann::json raft_status);
  absl::Status RemoveMember(uint64_t former_id) const;
  absl::StatusOr<nlohmann::json> RunEtcdctl(const std::vector<std::string>& arguments) const {
    return cluster_.RunEtcdctl(client_url_, arguments);
  }

  const EtcdCluster& cluster_;
  std::string client_url_;
  nlohmann::json raft_status_;
};

}  // namespace flockfork
