#include "daemon/slurm_enforcement.h"

#include "config/daemon_config.h"
#include "slurm/allocation_monitor.h"
#include "slurm/job_query.h"
#include "store/host_directory.h"

namespace flockfork {
namespace {

constexpr Duration kAdmissionTimeout = 5s;
constexpr Duration kHostCountLifetime = 10min;

void VisitAttempts(const ForkTable& table, absl::FunctionRef<void(CloneAttempt&)> visit) {
  for (const auto& participant : table.ListForks()) {
    for (const auto& attempt : participant->GetAttempts().ListAttempts()) visit(*attempt);
  }
}

std::set<uid_t> ListCloneOwners(const ForkTable& table) {
  std::set<uid_t> owners;
  VisitAttempts(table, [&](CloneAttempt& attempt) { owners.insert(attempt.GetOwnerUid()); });
  return owners;
}

void KillClones(const ForkTable& table, uid_t uid, const absl::Status& reason) {
  // Another host may still reach slurmctld, but an allocation ends on all of its nodes.
  const AttemptOutcome outcome{.failure_reason = std::string(reason.message()),
                               .is_retriable = !absl::IsPermissionDenied(reason)};
  VisitAttempts(table, [&](CloneAttempt& attempt) {
    if (attempt.GetOwnerUid() == uid) attempt.Kill(outcome);
  });
}

}  // namespace

ControlService::OwnerCheck StartSlurmEnforcement(const ClusterContext& context, ForkTable& table) {
  if (!context.config.requires_slurm_allocation)
    return [](uid_t, TimePoint, TimePoint) { return absl::OkStatus(); };
  const auto get_poll_interval = [&context, host_count = size_t{0},
                                  expiry_time = TimePoint::min()]() mutable {
    if (Clock::now() >= expiry_time) {
      if (const auto hosts = context.hosts.GetLiveHosts(GetStoreDeadline()); hosts.ok()) {
        host_count = hosts->size();
        expiry_time = Clock::now() + kHostCountLifetime;
      }
    }
    return ComputeSlurmPollInterval(host_count);
  };
  const auto monitor = std::make_shared<AllocationMonitor>(AllocationMonitor::Options{
      .find_job = std::bind_front(FindRunningSlurmJob, context.config.host_name),
      .list_clone_owners = std::bind_front(ListCloneOwners, std::cref(table)),
      .kill_clones = std::bind_front(KillClones, std::cref(table)),
      .get_poll_interval = get_poll_interval,
      .outage_timeout = context.config.slurm_outage_timeout});
  return [monitor](uid_t uid, TimePoint start_time, TimePoint deadline) {
    return monitor->CheckAllocation(uid, std::min(deadline, Clock::now() + kAdmissionTimeout),
                                    start_time);
  };
}

}  // namespace flockfork
