#include "store/takeover_revocation.h"

#include "store/schema.h"

namespace flockfork {

absl::Status RevokeTakeover(ForkStore& forks, const std::string& fork_id,
                            const proto::HostReference& host, uint64_t epoch, TimePoint deadline) {
  // Any write of the record excludes the takeover.
  const auto precedes_takeover = [&](const proto::ForkRecord& record) {
    return record.epoch() < epoch;
  };
  for (bool is_deleted = false; !is_deleted;) {
    FF_ASSIGN_OR_RETURN(const ForkState state,
                        forks.UpdateRecord(fork_id, precedes_takeover, deadline));
    if (state.record.epoch() != epoch || state.record.coordinator().name() != host.name()) break;
    FF_ASSIGN_OR_RETURN(
        is_deleted, RunOperationIf(forks.GetEtcdClient(),
                                   RequireRevision(GetRecordKey(fork_id), state.record_revision),
                                   MakeDelete(GetCoordinatorKey(fork_id)), deadline));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
