#include "cluster/launch/fork_record.h"

#include <absl/strings/str_format.h>

#include <thread>

#include "protocol/fork_id.h"
#include "slurm/host_list.h"

namespace flockfork {

proto::ForkRecord MakeForkRecord(const ForkRequest& request, const PeerIdentity& guest,
                                 const proto::HostReference& this_host) {
  proto::ForkRecord record;
  record.set_created_unix_us(GetUnixMicroseconds());
  record.set_fork_id(GenerateForkId(record.created_unix_us()));
  record.set_owner_uid(guest.uid);
  record.set_parent_pid(guest.pid);
  record.set_is_elastic((request.arguments.flags & guest_protocol::kElastic) != 0);
  const auto has_flag = [&](uint32_t flag) { return (request.arguments.flags & flag) != 0; };
  record.set_is_preemptible(record.is_elastic() && has_flag(guest_protocol::kPreemptible));
  if (has_flag(guest_protocol::kLowPriority)) record.set_priority(-1);
  if (has_flag(guest_protocol::kHighPriority)) record.set_priority(1);
  record.set_min_clone_count(request.arguments.min_clone_count);
  record.set_max_clone_count(request.arguments.clone_count);
  if (const uint64_t count = request.arguments.initial_clone_count;
      count != 0 && record.is_elastic()) {
    record.set_initial_clone_count(
        std::clamp<uint64_t>(count, record.min_clone_count(), record.max_clone_count()));
  }
  record.set_queue_timeout_ms(request.arguments.queue_timeout_ms);
  record.set_task_queue_id(request.arguments.task_queue_id);
  record.set_max_attempts(request.arguments.max_attempts);
  record.set_stdout_is_result((request.arguments.flags & guest_protocol::kStdoutIsResult) != 0);
  record.set_is_standby_disabled((request.arguments.flags & guest_protocol::kNoStandby) != 0);
  record.set_label(request.arguments.label);
  proto::CloneRequirements& requirements = *record.mutable_requirements();
  requirements.set_core_count(request.arguments.core_count);
  requirements.set_memory_bytes(request.arguments.memory_bytes);
  const HostNameSet host_names(request.clone_host_names.begin(), request.clone_host_names.end());
  for (const std::string& pattern : CompressHostNames(host_names)) {
    requirements.add_host_names(pattern);
  }
  record.set_epoch(1);
  *record.mutable_parent_host() = this_host;
  *record.mutable_coordinator() = this_host;
  *record.add_memory_servers() = this_host;
  record.add_complete_server_names(this_host.name());
  return record;
}

MemberIdentity GetParentIdentity(const proto::ForkRecord& record) {
  return {.fork_id = record.fork_id(),
          .member_id = guest_protocol::kParentId,
          .attempt = 1,
          .clone_count = static_cast<uint32_t>(record.clone_hosts_size()),
          .is_elastic = record.is_elastic()};
}

absl::StatusOr<ForkState> ResolveFork(ForkStore& forks, const std::string& fork_id,
                                      const std::string& abort_reason, TimePoint deadline) {
  const auto abort_if_launching = [&](proto::ForkRecord& record) {
    if (!IsLaunching(record)) return false;
    record.set_phase(proto::ForkRecord::ABORTED);
    record.set_abort_reason(abort_reason);
    // A loop of failed calls with a long list of clone hosts would fill etcd for all users.
    constexpr size_t kMaxRequirementsBytes = 4096;
    if (record.requirements().ByteSizeLong() > kMaxRequirementsBytes) {
      record.mutable_requirements()->clear_host_names();
    }
    record.set_finished_unix_us(GetUnixMicroseconds());
    return true;
  };
  absl::StatusOr<ForkState> state = forks.UpdateRecord(fork_id, abort_if_launching, deadline);
  if (absl::IsNotFound(state.status())) return absl::AbortedError("the fork has been removed");
  if (!state.ok()) {
    // Callers retry, and etcd refuses a write at once if its quota is exceeded.
    std::this_thread::sleep_until(deadline);
    return absl::UnavailableError(state.status().message());
  }
  if (!state->IsCommitted()) {
    return absl::AbortedError(MakeAbortError(state->record).message());
  }
  return state;
}

}  // namespace flockfork
