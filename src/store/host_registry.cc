#include "store/host_registry.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "base/sleep.h"
#include "base/status.h"
#include "metrics/metrics.h"
#include "store/etcd/lease_renewer.h"
#include "store/host_catalog.h"
#include "store/store_quota.h"

namespace flockfork {
namespace {

constexpr Duration kRenewalInterval = 1s;
// Hosts renew at multiples of this on the wall clock. Most of the cost of a lone renewal at etcd's
// leader is waking its threads, which a batch pays once.
constexpr Duration kRenewalBatchInterval = 200ms;
constexpr int kRenewalNiceness = -15;
constexpr Duration kShutdownRecordTimeout = 3s;  // Covers an election in etcd.
constexpr Duration kRevokeTimeout = 500ms;

TimePoint GetNextRenewalTime() {
  constexpr Duration kLongestDelay = kRenewalInterval + kRenewalBatchInterval / 2;
  const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
  return Clock::now() + kLongestDelay - (wall_time + kLongestDelay) % kRenewalBatchInterval;
}

}  // namespace

absl::StatusOr<std::unique_ptr<HostRegistry>> HostRegistry::Register(
    EtcdClient& etcd, proto::HostRecord record, TimePoint deadline,
    std::function<void()> on_displacement, std::function<bool()> is_disk_stalled) {
  // A full etcd grants no lease, and a pool without leases has no janitor to free the space.
  const auto reclaim_space = [&] {
    StoreQuota(etcd).ReclaimSpace(std::min(deadline, Clock::now() + kLeaseTtl)).IgnoreError();
  };
  reclaim_space();
  // Only a refused write raises etcd's alarm, and that can be one of those below.
  const std::jthread reclaim_thread([&](const std::stop_token& stop_token) {
    while (SleepUnlessStopped(kLeaseTtl / 2, stop_token)) reclaim_space();
  });
  FF_RETURN_IF_ERROR(HostCatalog(etcd).CheckFormatVersion(deadline));
  std::unique_ptr<HostRegistry> registry(new HostRegistry(etcd, std::move(record)));
  registry->on_displacement_ = std::move(on_displacement);
  registry->is_disk_stalled_ = std::move(is_disk_stalled);
  absl::Status status;
  do {  // On a busy etcd the lease can expire before the host's key is written.
    status = registry->PublishHost(deadline);
  } while (absl::IsNotFound(status));
  FF_RETURN_IF_ERROR(status);
  registry->renewal_thread_ =
      std::jthread(std::bind_front(&HostRegistry::KeepRegistered, registry.get()));
  return registry;
}

HostRegistry::HostRegistry(EtcdClient& etcd, proto::HostRecord record)
    : etcd_(etcd), record_(std::move(record)) {}

bool HostRegistry::HasLease() const { return Clock::now() - last_renewal_time_.load() < kLeaseTtl; }

void HostRegistry::WithdrawHost() {
  if (!renewal_thread_.joinable()) return;
  // While the lease is still renewed, so that no coordinator takes the shutdown for a crash.
  const absl::Status status =
      HostCatalog(etcd_).RecordShutdown(GetHost(), Clock::now() + kShutdownRecordTimeout);
  if (!status.ok()) spdlog::warn("recording the shutdown in etcd failed: {}", status.ToString());
  renewal_thread_.request_stop();
  renewal_thread_.join();
  etcd_.RevokeLease(lease_id_, Clock::now() + kRevokeTimeout).IgnoreError();
}

absl::Status HostRegistry::PublishHost(TimePoint deadline) {
  FF_ASSIGN_OR_RETURN(const int64_t lease_id, etcd_.GrantLease(kLeaseTtl, deadline));
  FF_RETURN_IF_ERROR(HostCatalog(etcd_).PublishHost(record_, lease_id, deadline));
  lease_id_ = lease_id;
  return absl::OkStatus();
}

void HostRegistry::KeepRegistered(const std::stop_token& stop_token) {
  // A host whose cores are all busy is not down. Without the privilege this has no effect.
  setpriority(PRIO_PROCESS, gettid(), kRenewalNiceness);
  LeaseRenewer renewer(etcd_);
  bool is_published = true;
  bool was_healthy = true;
  TimePoint next_renewal_time = Clock::now() + kRenewalInterval / 2;
  while (SleepUnlessStopped(next_renewal_time - Clock::now(), stop_token)) {
    next_renewal_time = GetNextRenewalTime();
    if (is_disk_stalled_()) {
      if (std::exchange(was_healthy, false)) {
        spdlog::error(
            "data_directory has not responded for disk_timeout_seconds; this host leaves the pool "
            "until it does");
      }
      continue;
    }
    absl::Status status;
    const uint64_t previous_term = renewer.GetTerm();
    if (is_published) status = renewer.RenewLease(lease_id_);
    if (previous_term != 0 && renewer.GetTerm() > previous_term) last_election_time_ = Clock::now();
    if (absl::IsNotFound(status)) {
      spdlog::warn("this host's etcd lease has expired; registering again");
      GetMetrics().lease_expiries.Increment();
      last_expiry_time_ = Clock::now();
      is_published = false;
    }
    if (!is_published) {
      if (!was_healthy) StoreQuota(etcd_).ReclaimSpace(Clock::now() + kLeaseTtl).IgnoreError();
      status = PublishHost(Clock::now() + kLeaseTtl);
      is_published = status.ok();
      if (absl::IsAlreadyExists(status)) {
        spdlog::critical("{}", std::string(status.message()));
        on_displacement_();
      }
    }
    if (was_healthy && !status.ok()) spdlog::warn("lease renewal failed: {}", status.ToString());
    was_healthy = status.ok();
    if (status.ok()) last_renewal_time_ = Clock::now();
  }
}

}  // namespace flockfork
