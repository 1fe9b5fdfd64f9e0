// The requests that a starting member sends to the running ones.
#pragma once

#include "etcd_member/etcd_cluster.h"
#include "etcd_member/etcd_log.h"

namespace flockfork {

// Returns std::nullopt unless `member` runs an etcd that has been part of a quorum.
std::optional<nlohmann::json> FetchRaftStatus(const EtcdCluster& cluster, const EtcdMember& member);

// Notes in etcd that this address has been a member, which the loss of its disk does not undo.
absl::Status RecordMembership(const EtcdCluster& cluster);

// Another member that has reported being the leader.
class EtcdLeader {
 public:
  static std::optional<EtcdLeader> FindLeader(const EtcdCluster& cluster);

  // Returns whether a majority has answered FindLeader, which does not ask this member.
  bool HasQuorumWithoutThisMember() const { return answer_count_ > cluster_.members.size() / 2; }

  // Commits an entry while this member is stopped. A majority without this member then has every
  // committed entry, so that no vote or acknowledgement that it has forgotten matters any more.
  absl::Status CommitBarrier() const;
  // Returns whether this member is still listed under the IDs of `log`, and `log` has every entry
  // that the leader will not send again.
  absl::StatusOr<bool> CanContinueLog(const LogState& log) const;
  // Returns whether the leader may have to send its database, because `log` lacks many entries.
  bool MaySendSnapshot(const LogState& log) const;
  // Fails if the leader's data differs from that of the other members, not counting this one. A
  // copy of a damaged leader's database would give the damage a majority.
  absl::Status CheckIsIntact() const;
  // Returns whether the cluster lists neither the ID of `log` nor this member's address, although
  // `log` is of this cluster or RecordMembership has run for that address.
  absl::StatusOr<bool> HasRemovedMember(const LogState& log) const;
  // Gives this member a new ID, and returns the value of --initial-cluster with which it joins.
  // `former_id` identifies it after a change of its address. Safe to repeat after any failure.
  absl::StatusOr<std::string> ReplaceMember(uint64_t former_id) const;

 private:
  EtcdLeader(const EtcdCluster& cluster, const EtcdMember& member, nlohmann::json raft_status);
  absl::Status RemoveMember(uint64_t former_id) const;
  absl::StatusOr<nlohmann::json> RunEtcdctl(const std::vector<std::string>& arguments) const {
    return cluster_.RunEtcdctl(member_.GetClientUrl(), arguments);
  }

  const EtcdCluster& cluster_;
  const EtcdMember& member_;
  nlohmann::json raft_status_;
  size_t answer_count_ = 0;
};

}  // namespace flockfork
