#include "daemon/parent_recovery.h"

#include <algorithm>
#include <thread>

#include "base/status.h"
#include "cluster/host/parent_member.h"
#include "cluster/host/release_markers.h"
#include "cluster/launch/fork_record.h"
#include "protocol/release_marker.h"
#include "store/fork_catalog.h"

namespace flockfork {
namespace {

absl::Status RecoverParentIfRunning(const ClusterContext& context, ForkTable& table,
                                    const std::string& fork_id) {
  FF_ASSIGN_OR_RETURN(const ForkState state,
                      context.forks.ReadMember(fork_id, kParentId, GetStoreDeadline()));
  const proto::ForkRecord& record = state.record;
  if (!state.IsCommitted() || state.members[kParentId].is_handle_released() ||
      IsSameHost(record.parent_host(), context.this_host)) {
    return absl::OkStatus();
  }
  const auto process = GuestProcess::OpenByPid({record.parent_pid(), record.owner_uid()});
  if (process.ok() && process->ReadStartId().value_or("-") == record.parent_start_id()) {
    RecoverParent(table, record, *process);
    return absl::OkStatus();
  }
  const ReleaseMarkers markers(context.config);
  if (markers.IsReleased(fork_id)) FF_RETURN_IF_ERROR(RecordParentEnd(context.forks, fork_id, {}));
  markers.RemoveHandleFiles(fork_id);
  return absl::OkStatus();
}

absl::Status TryRecoverAllParents(const ClusterContext& context, ForkTable& table) {
  const ReleaseMarkers markers(context.config);
  std::set<std::string> removed_fork_ids = markers.ListForkIds();
  FF_ASSIGN_OR_RETURN(auto forks,
                      ForkCatalog(context.forks.GetEtcdClient()).ListSummaries(GetStoreDeadline()));
  std::ranges::reverse(forks);
  for (const proto::ForkSummary& fork : forks) {
    if (fork.state() == proto::ForkSummary::RUNNING)
      removed_fork_ids.erase(fork.fork_id() + kConfirmationMarkerSuffix);
    if (fork.parent_host() != context.this_host.name()) continue;
    removed_fork_ids.erase(fork.fork_id());
    removed_fork_ids.erase(fork.fork_id() + kReadRangesSuffix);
    absl::Status status = RecoverParentIfRunning(context, table, fork.fork_id());
    if (absl::IsUnavailable(status)) return status;
  }
  for (const std::string& fork_id : removed_fork_ids) markers.RemoveMarker(fork_id);
  return absl::OkStatus();
}

}  // namespace

std::shared_ptr<LocalMember> RecoverParent(ForkTable& table, const proto::ForkRecord& record,
                                           GuestProcess parent) {
  MemberIdentity identity = GetParentIdentity(record);
  identity.is_recovered = true;
  const ForkParticipant::Reference participant = table.JoinFork(record.fork_id());
  const GuestProcess caller = parent;
  parent.accept_time = TimePoint::min();  // It is older than this daemon's socket.
  participant->AttachParent(parent, identity);
  return participant->FindMemberByProcess(caller);
}

void RecoverAllParents(const ClusterContext& context, ForkTable& table) {
  while (absl::IsUnavailable(TryRecoverAllParents(context, table))) std::this_thread::sleep_for(1s);
}

}  // namespace flockfork
