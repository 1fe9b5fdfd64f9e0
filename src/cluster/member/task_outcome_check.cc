#include "cluster/member/task_outcome_check.h"

#include "cluster/cluster_context.h"
#include "cluster/control/control_client.h"
#include "rpc/channel_pool.h"
#include "rpc/status.h"
#include "store/fork_state.h"

namespace flockfork {

bool ConfirmTaskOutcome(ChannelPool& channels, const proto::ForkRecord& record) {
  if (!MayLackTaskOutcome(record)) return true;
  proto::ReadTaskDemandRequest request;
  request.mutable_header()->set_protocol_version(kControlProtocolVersion);
  request.mutable_header()->set_fork_id(record.fork_id());
  request.mutable_header()->set_host_incarnation(record.task_queue_host().incarnation());
  request.set_queue_id(record.task_queue_id());
  request.set_owner_uid(record.owner_uid());
  request.set_is_outcome_query(true);
  grpc::ClientContext call;
  SetDeadline(call, GetStoreDeadline());
  proto::TaskDemand reply;
  proto::Control::Stub stub(channels.GetChannel(record.task_queue_host()));
  return stub.ReadTaskDemand(&call, request, &reply).ok() && reply.is_outcome_recorded();
}

}  // namespace flockfork
