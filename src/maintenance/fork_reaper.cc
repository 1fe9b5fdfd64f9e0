#include "maintenance/fork_reaper.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/fork_catalog.h"
#include "store/fork_store.h"

namespace flockfork {

absl::Status ForkReaper::RunPass(TimePoint now) {
  // After a failed read the timeouts start again, because no takeover can succeed without etcd.
  const auto previous_vacancies = std::exchange(vacancies_, {});
  FF_ASSIGN_OR_RETURN(const auto forks,
                      ForkCatalog(context_.etcd).ReadActiveForks(GetEtcdDeadline()));
  absl::Status status;
  for (const ForkState& fork : forks) {
    const bool is_launching = IsLaunching(fork.record);
    if (fork.has_coordinator) continue;
    if (!is_launching && fork.record.phase() != proto::ForkRecord::COMMITTED) continue;

    Vacancy vacancy{fork.record_revision, now};
    const auto previous = previous_vacancies.find(fork.record.fork_id());
    if (previous != previous_vacancies.end() &&
        previous->second.record_revision == fork.record_revision) {
      vacancy = previous->second;
    }
    vacancies_[fork.record.fork_id()] = vacancy;
    if (now - vacancy.start_time < kAbandonedTimeout) continue;
    if (!is_launching && now - vacancy.start_time < kTakeoverTimeout) {
      FF_ASSIGN_OR_RETURN(const bool has_live_participant, HasLiveParticipant(fork));
      if (has_live_participant) continue;
    }
    status.Update(EndFork(fork));
  }
  return status;
}

absl::StatusOr<bool> ForkReaper::HasLiveParticipant(const ForkState& fork) {
  absl::flat_hash_set<uint64_t> incarnations;
  for (const auto& server : fork.record.memory_servers()) incarnations.insert(server.incarnation());
  for (size_t clone_id = 1; clone_id < fork.members.size(); ++clone_id) {
    const proto::MemberRecord& clone = fork.members[clone_id];
    if (!clone.has_exited()) incarnations.insert(clone.host().incarnation());
  }
  FF_ASSIGN_OR_RETURN(const auto live_hosts, context_.hosts.GetLiveHosts(GetEtcdDeadline()));
  return std::ranges::any_of(live_hosts, [&](const proto::HostRecord& record) {
    return incarnations.contains(record.host().incarnation());
  });
}

absl::Status ForkReaper::EndFork(const ForkState& fork) {
  const std::string& fork_id = fork.record.fork_id();
  ForkStore store(context_.etcd);
  proto::ForkRecord record = fork.record;
  int64_t revision = fork.record_revision;
  if (fork.IsCommitted()) {
    // This write fails if a participant has taken over meanwhile, and fences one that tries later.
    record.set_epoch(record.epoch() + 1);
    if (!record.is_killed()) record.set_kill_cause(proto::ForkRecord::ABANDONED);
    record.set_is_killed(true);
    FF_ASSIGN_OR_RETURN(revision, store.WriteRecord(record, revision, 0, GetEtcdDeadline()));
    const char* reason = fork.record.is_killed() ? "killed" : "every host of the fork was lost";
    FF_RETURN_IF_ERROR(store.FailRunningClones(record, reason, GetEtcdDeadline()).status());
    record.set_phase(proto::ForkRecord::FINISHED);
  } else {
    record.set_phase(proto::ForkRecord::ABORTED);
    record.set_abort_reason(kParentHostLossReason);
  }
  record.set_finished_unix_us(GetUnixMicroseconds());
  FF_RETURN_IF_ERROR(store.WriteRecord(record, revision, 0, GetEtcdDeadline()).status());
  spdlog::warn("fork_id={} ended by the janitor: no coordinator", fork_id);
  return absl::OkStatus();
}

}  // namespace flockfork
