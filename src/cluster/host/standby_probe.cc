#include "cluster/host/standby_probe.h"

#include "cluster/control/control_client.h"
#include "cluster/member/memory_servers.h"
#include "config/daemon_config.h"
#include "store/host_directory.h"
#include "store/host_registry.h"

namespace flockfork {

bool HasResponsiveStandby(const ClusterContext& context, const ForkState& state,
                          bool includes_parent) {
  const proto::ForkRecord& record = state.record;
  ControlClient client(context.channels, record.fork_id(), record.epoch());
  // A server that was lost when the wait began has no lease after such a long wait.
  const bool are_leases_conclusive =
      context.config.source_timeout >= 2 * kLeaseTtl && context.registry.HasLease();
  bool has_answer = false;
  for (const proto::HostReference& server : record.memory_servers()) {
    if (!HasCompleteCopy(record, server) ||
        (!includes_parent && IsSameHost(server, record.parent_host())) ||
        IsSameHost(server, context.this_host)) {
      continue;
    }
    has_answer |= are_leases_conclusive &&
                  context.hosts.GetHostStatus(server, state.revision) == HostStatus::kUp;
    proto::PingRequest request;
    client.StartCall(
        server, &ControlClient::Stub::AsyncPing, request, Clock::now() + 2s,
        [&](const absl::Status& status, const proto::EmptyReply&) { has_answer |= status.ok(); });
  }
  client.Drain();
  return has_answer;
}

}  // namespace flockfork
