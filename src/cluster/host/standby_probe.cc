#include "cluster/host/standby_probe.h"

#include "cluster/control/control_client.h"
#include "cluster/coordinator/memory_servers.h"

namespace flockfork {

bool HasResponsiveStandby(const ClusterContext& context, const proto::ForkRecord& record,
                          bool includes_parent) {
  ControlClient client(context.channels, record.fork_id(), record.epoch());
  bool has_answer = false;
  for (const proto::HostReference& server : record.memory_servers()) {
    if (!HasCompleteCopy(record, server) ||
        (!includes_parent && IsSameHost(server, record.parent_host())) ||
        IsSameHost(server, context.this_host)) {
      continue;
    }
    proto::PingRequest request;
    client.StartCall(
        server, &ControlClient::Stub::AsyncPing, request, Clock::now() + 2s,
        [&](const absl::Status& status, const proto::EmptyReply&) { has_answer |= status.ok(); });
  }
  client.Drain();
  return has_answer;
}

}  // namespace flockfork
