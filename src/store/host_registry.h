#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <functional>
#include <memory>
#include <stop_token>
#include <thread>

#include "proto/records.pb.h"
#include "store/etcd/etcd_client.h"

namespace flockfork {

inline constexpr std::chrono::seconds kLeaseTtl = 3s;

// Lists this host in the pool for as long as the object exists and etcd is reachable. The entry
// has a lease of kLeaseTtl. After an expiry the host registers again under a new lease, so keys
// that were tied to the old one, such as a fork's coordinator key, stay deleted. Thread-safe.
class HostRegistry {
 public:
  // Returns once the host is listed. Sets format_version, and keeps is_draining from the host's
  // previous run. Fails with Unavailable if etcd is unreachable until `deadline`, and with
  // FailedPrecondition if the pool has another format version.
  // Calls `on_displacement` if another daemon takes the name while this one has no lease. Lets the
  // lease expire while `is_disk_stalled` returns true.
  static absl::StatusOr<std::unique_ptr<HostRegistry>> Register(
      EtcdClient& etcd, proto::HostRecord record, TimePoint deadline,
      std::function<void()> on_displacement = [] {},
      std::function<bool()> is_disk_stalled = [] { return false; });
  ~HostRegistry() { WithdrawHost(); }

  // Records an orderly shutdown and revokes the lease, so that the pool sees at once that this
  // incarnation is down and will not return. Not thread-safe.
  void WithdrawHost();

  const proto::HostReference& GetHost() const { return record_.host(); }
  int64_t GetLeaseId() const { return lease_id_; }
  // True if the last renewal is recent enough for the lease to be valid.
  bool HasLease() const;
  // When this host last found its lease expired. Other healthy hosts are then likely to be
  // unlisted too, since the usual cause is a stall of etcd.
  TimePoint GetLastExpiryTime() const { return last_expiry_time_; }
  // When this host last found that etcd has a new leader, which restarts every lease.
  TimePoint GetLastElectionTime() const { return last_election_time_; }

 private:
  HostRegistry(EtcdClient& etcd, proto::HostRecord record);
  absl::Status PublishHost(TimePoint deadline);
  void KeepRegistered(const std::stop_token& stop_token);

  EtcdClient& etcd_;
  const proto::HostRecord record_;
  std::function<void()> on_displacement_;
  std::function<bool()> is_disk_stalled_;
  std::atomic<int64_t> lease_id_ = 0;
  std::atomic<TimePoint> last_renewal_time_ = Clock::now();
  std::atomic<TimePoint> last_expiry_time_ = TimePoint::min();
  std::atomic<TimePoint> last_election_time_ = TimePoint::min();
  std::jthread renewal_thread_;
};

}  // namespace flockfork
