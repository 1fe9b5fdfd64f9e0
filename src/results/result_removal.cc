#include "results/result_removal.h"

#include <set>

#include "base/status.h"
#include "store/fork_catalog.h"

namespace flockfork {
namespace {

std::set<std::string> GetReplicaHosts(const ForkState& state) {
  std::set<std::string> host_names;
  for (const proto::MemberRecord& member : state.members) {
    const auto& replica_hosts = member.result().replica_hosts();
    host_names.insert(replica_hosts.begin(), replica_hosts.end());
  }
  return host_names;
}

}  // namespace

absl::Status RemoveFork(EtcdClient& etcd, const ReplicaClient& client, const ForkState& state,
                        TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const proto::ForkTombstone tombstone,
                      ForkCatalog(etcd).DeleteFork(state, deadline));
  if (!state.IsCommitted()) return absl::OkStatus();
  std::set<std::string> host_names = GetReplicaHosts(state);
  for (const proto::MemberRecord& member : state.members) {
    host_names.insert(member.host().name());
    for (const auto& attempt : member.earlier_attempts()) host_names.insert(attempt.host_name());
  }
  proto::DeleteFilesRequest request;
  request.set_fork_id(state.record.fork_id());
  *request.mutable_tombstone() = tombstone;
  request.set_includes_logs(true);
  client.DeleteFiles(host_names, request);
  return absl::OkStatus();
}

}  // namespace flockfork
