#pragma once

#include <memory>
#include <optional>

#include "base/time.h"
#include "map/parent/job_parent.h"

namespace flockfork {

// Whether a fork has failed because etcd's records take half of its quota.
bool IsStoreQuotaError(const absl::Status& error);

// Makes a job wait while etcd has no quorum. Thread-safe.
class StoreOutageRetry {
 public:
  // `queue_timeout` limits the waits, unless it is 0. A call that has waited is also repeated while
  // the daemon is unavailable, for `restart_timeout`.
  explicit StoreOutageRetry(Duration queue_timeout, Duration restart_timeout = 0s)
      : deadline_(queue_timeout > 0s ? Clock::now() + queue_timeout : TimePoint::max()),
        restart_timeout_(restart_timeout) {}

  // Repeats `call`, which returns an absl::Status or an absl::StatusOr, while etcd causes its
  // error.
  template <typename Call>
  auto RunCall(const Call& call) const {
    for (std::optional<TimePoint> outage_time;;) {
      auto result = call();
      if (!WaitForRetry(GetStatus(result), outage_time)) return result;
    }
  }

 private:
  static const absl::Status& GetStatus(const absl::Status& status) { return status; }
  static const absl::Status& GetStatus(const auto& result) { return result.status(); }
  // `outage_time` is that of the last error that etcd has caused.
  bool WaitForRetry(const absl::Status& error, std::optional<TimePoint>& outage_time) const;

  const TimePoint deadline_;
  const Duration restart_timeout_;
};

// Returns a parent that makes the calls of `parent` with `retry`.
std::shared_ptr<JobParent> AddStoreOutageRetry(std::shared_ptr<JobParent> parent,
                                               const StoreOutageRetry& retry);

}  // namespace flockfork
