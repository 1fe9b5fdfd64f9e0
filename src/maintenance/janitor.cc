#include "maintenance/janitor.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <random>

#include "base/random.h"
#include "base/sleep.h"
#include "maintenance/disk_audit.h"
#include "maintenance/fork_reaper.h"
#include "maintenance/replica_repair.h"
#include "maintenance/retention.h"
#include "proto/control.grpc.pb.h"
#include "rpc/status.h"
#include "store/host_catalog.h"
#include "store/store_quota.h"

namespace flockfork {
namespace {

constexpr Duration kElectionInterval = 4s;
// A host that has resigned leaves the role to others for this long.
constexpr Duration kResignationDuration = 3 * kElectionInterval;
constexpr size_t kMaxPingCount = 3;
constexpr Duration kPingTimeout = 2s;
// About this many hosts check the janitor key in each interval, whatever the size of the pool.
constexpr int64_t kCandidatesPerElection = 32;
constexpr uint64_t kCyclesPerHousekeeping = 4;
constexpr Duration kPoolDutyInterval = 2s;
constexpr Duration kRepairWaitTimeout = 250ms;
// The interval doubles from one to the other. A commit that was under way during a restart can
// add a missing replica shortly after the first audit.
constexpr Duration kMinAuditInterval = 4s;
constexpr Duration kMaxAuditInterval = 5min;
constexpr Duration kMaxAuditRetryInterval = 16s;
// Keeps audits away from an etcd whose overload has made leases expire.
constexpr Duration kReconnectionAuditDelay = 30s;
// A duty pauses for this multiple of its last pass, up to a limit, which bounds its load on etcd.
constexpr int kPausePerPassDuration = 4;
constexpr Duration kMaxPoolDutyInterval = 10s;

// Logs an error only when it differs from the previous one.
void RepeatDuty(const char* name, const std::stop_token& stop_token,
                const std::function<absl::Status()>& run_pass) {
  absl::Status previous_status;
  Duration pause;
  do {
    const TimePoint start_time = Clock::now();
    const absl::Status status = run_pass();
    if (!status.ok() && status != previous_status) spdlog::warn("{}: {}", name, status.ToString());
    previous_status = status;
    pause = std::clamp(kPausePerPassDuration * (Clock::now() - start_time), kPoolDutyInterval,
                       kMaxPoolDutyInterval);
  } while (SleepUnlessStopped(pause, stop_token));
}

}  // namespace

Janitor::Janitor(const HostContext& context, const RetentionRule& retention_rule,
                 JanitorDuties duties)
    : context_(context),
      retention_rule_(retention_rule),
      duties_(std::move(duties)),
      host_thread_(std::bind_front(&Janitor::RunHostDuties, this)) {}

void Janitor::RunHostDuties(const std::stop_token& stop_token) {
  DiskAudit audit(context_);
  Duration audit_interval = kMinAuditInterval;
  TimePoint next_audit_time;
  int64_t known_lease_id = context_.registry.GetLeaseId();
  int64_t host_count = 1;
  uint64_t cycle_count = 0;
  do {
    if (audit.TakeNewDamage()) {
      audit_interval = kMinAuditInterval;
      next_audit_time = {};
    }
    // A new lease means that this host was cut off, and may have missed requests to delete files.
    const int64_t lease_id = context_.registry.GetLeaseId();
    if (std::exchange(known_lease_id, lease_id) != lease_id) {
      next_audit_time = std::min(next_audit_time, Clock::now() + kReconnectionAuditDelay);
    }
    if (Clock::now() >= next_audit_time) {
      const absl::Status status = audit.RunPass(stop_token);
      if (!status.ok()) spdlog::warn("disk audit: {}", status.ToString());
      host_count = HostCatalog(context_.etcd).CountLiveHosts(GetEtcdDeadline()).value_or(1);
      if (!status.ok()) audit_interval = std::min(audit_interval, kMaxAuditRetryInterval);
      next_audit_time = Clock::now() + audit_interval;
      audit_interval = std::min(2 * audit_interval, kMaxAuditInterval);
    }
    if (!pool_duty_threads_.empty() ||
        GenerateRandom<uint32_t>() % std::max<int64_t>(host_count, 1) < kCandidatesPerElection) {
      UpdateRole();
    }
    for (const auto& run_duty : duties_.host_duties) run_duty();
    if (++cycle_count % kCyclesPerHousekeeping == 0) {
      context_.channels.CloseIdleChannels();
      malloc_trim(0);  // free() returns only the top of each heap to the kernel.
    }
  } while (SleepUnlessStopped(kElectionInterval, stop_token));
}

bool Janitor::CanReachOtherHost() {
  auto hosts =
      context_.hosts.GetLiveHosts(GetEtcdDeadline()).value_or(std::vector<proto::HostRecord>());
  std::erase_if(hosts,
                [&](const auto& record) { return record.host().name() == context_.GetHostName(); });
  std::ranges::shuffle(hosts, std::minstd_rand(GenerateRandom<uint32_t>()));
  std::ranges::stable_sort(
      hosts, {}, [&](const auto& record) { return record.host().name() != reachable_host_name_; });
  hosts.resize(std::min(hosts.size(), kMaxPingCount));
  const auto ping = [&](const proto::HostRecord& record) {
    grpc::ClientContext call;
    SetDeadline(call, Clock::now() + kPingTimeout);
    proto::EmptyReply reply;
    const grpc::StatusCode code = proto::Control::Stub(context_.channels.GetChannel(record.host()))
                                      .Ping(&call, {}, &reply)
                                      .error_code();
    if (code == grpc::UNAVAILABLE || code == grpc::DEADLINE_EXCEEDED) return false;
    reachable_host_name_ = record.host().name();
    return true;
  };
  if (has_repair_failed_.exchange(false)) return std::ranges::all_of(hosts, ping);
  return hosts.empty() || std::ranges::any_of(hosts, ping);
}

void Janitor::UpdateRole() {
  if (Clock::now() < next_candidacy_time_) return;
  if (!pool_duty_threads_.empty() && !CanReachOtherHost() &&
      HostCatalog(context_.etcd)
          .ResignJanitorRole(context_.registry.GetLeaseId(), GetEtcdDeadline())
          .ok()) {
    spdlog::warn(
        "this host cannot reach other hosts, and leaves the repair of replicas to another");
    pool_duty_threads_.clear();
    next_candidacy_time_ = Clock::now() + kResignationDuration;
    return;
  }
  const absl::StatusOr<bool> is_elected =
      HostCatalog(context_.etcd)
          .ClaimJanitorRole(context_.GetHostName(), context_.registry.GetLeaseId(),
                            GetEtcdDeadline());
  if (absl::IsNotFound(is_elected.status())) pool_duty_threads_.clear();  // The lease has expired.
  if (!is_elected.ok()) return;
  if (!*is_elected) pool_duty_threads_.clear();
  if (!*is_elected || !pool_duty_threads_.empty()) return;

  spdlog::info("this host is now the pool's janitor");
  for (const auto& duty : duties_.pool_duties) {
    pool_duty_threads_.emplace_back([&duty](const std::stop_token& stop_token) {
      RepeatDuty(duty.first.c_str(), stop_token, [&] { return duty.second(stop_token); });
    });
  }
  pool_duty_threads_.emplace_back([this](const std::stop_token& stop_token) {
    ForkReaper reaper(context_);
    RepeatDuty("fork reaper", stop_token, [&] { return reaper.RunPass(Clock::now()); });
  });
  pool_duty_threads_.emplace_back([this](const std::stop_token& stop_token) {
    ReplicaRepair repair(context_);
    RepeatDuty("replica repair", stop_token, [&] {
      absl::Status status = repair.RunPass(Clock::now(), stop_token, kRepairWaitTimeout);
      // A resignation would cancel the other copies, and a successor would start them again.
      if (absl::IsUnavailable(status) && !repair.HasHealthyEvacuation()) has_repair_failed_ = true;
      return status;
    });
  });
  pool_duty_threads_.emplace_back([this](const std::stop_token& stop_token) {
    Retention retention(context_, retention_rule_);
    RepeatDuty("retention", stop_token, [&] {
      absl::Status status = StoreQuota(context_.etcd).ReclaimSpace(GetEtcdDeadline());
      status.Update(retention.CompactHistory(Clock::now()));
      status.Update(retention.RemoveExpiredForks(GetUnixMicroseconds(), stop_token));
      return status;
    });
  });
}

}  // namespace flockfork
