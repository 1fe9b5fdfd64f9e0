// Changes of the hosts that the ledger lists for a result.
#pragma once

#include <optional>
#include <stop_token>
#include <string>

#include "results/replica_client.h"
#include "store/fork_store.h"

namespace flockfork {

bool HasReplicaOn(const proto::ResultRecord& record, const std::string& host_name);

// The host that a move lists.
struct MoveTarget {
  std::string host_name;
  // Whether it was draining when it was chosen. The drain of any other target may have returned.
  bool allows_drain = false;
  bool has_copy = true;  // False only for a file that no host has any more.
};

// The ledger changes only if it still lists the hosts of `result`. Otherwise the error is Aborted.
class ReplicaPlacement {
 public:
  enum class MoveReason { kDrain, kLoss };

  ReplicaPlacement(EtcdClient& etcd, ReplicaClient client, std::stop_token stop_token)
      : store_(etcd), client_(std::move(client)), stop_token_(std::move(stop_token)) {}

  // For a `result` that is about to enter the ledger. Replaces the other hosts that are draining,
  // as far as ready hosts take copies: `drain` may already have reported them as empty.
  absl::Status AvoidDrainingHosts(proto::ResultReference& result);

  // Returns once the two hosts that the ledger lists hold confirmed replicas, and replaces those
  // that do not. It replaces another host that is draining too, if a ready one takes a copy. Fails
  // only after a stop request, the fork's removal, or the loss of both.
  absl::Status ConfirmResult(proto::ResultReference result);

  // Copies `result` to a host that then replaces `host_name`. After a loss, the last resorts are
  // `host_name` itself and draining hosts.
  absl::Status MoveReplica(const proto::ResultReference& result, const std::string& host_name,
                           MoveReason reason);

  // Lists `target` in place of `old_name`, and confirms its replica.
  absl::Status ReplaceHost(const proto::ResultReference& result, const std::string& old_name,
                           const MoveTarget& target);

  // Runs between the read of a record and the compare-and-swap that lists `target`, which must also
  // require the returned comparison. Fails unless `target` still has its copy. No audit deletes
  // that copy while the write can succeed; see DeleteUnlistedReplica.
  absl::StatusOr<std::optional<etcd::Comparison>> CheckTarget(const proto::ResultReference& result,
                                                              const MoveTarget& target) const;

  // The first step of MoveReplica. Returns the host that has taken the copy.
  absl::StatusOr<MoveTarget> CopyToTarget(const proto::ResultReference& result,
                                          const std::string& host_name, MoveReason reason);

 private:
  absl::StatusOr<bool> IsOtherHostDraining(const std::string& host_name) const;
  // Returns true if the ledger may list other hosts now.
  bool LeaveDrainingHost(const proto::ResultReference& result);
  absl::StatusOr<std::vector<proto::HostRecord>> ListTargets(const proto::ResultRecord& record,
                                                             const std::string& host_name,
                                                             MoveReason reason) const;

  ForkStore store_;
  ReplicaClient client_;
  std::stop_token stop_token_;
};

}  // namespace flockfork
