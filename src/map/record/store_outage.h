#pragma once

#include <memory>

#include "base/time.h"
#include "map/parent/job_parent.h"

namespace flockfork {

// Whether a fork has failed because etcd's records take half of its quota.
bool IsStoreQuotaError(const absl::Status& error);

// Makes a job wait while etcd has no quorum. Thread-safe.
class StoreOutageRetry {
 public:
  // `queue_timeout` limits the waits, unless it is 0.
  explicit StoreOutageRetry(Duration queue_timeout)
      : deadline_(queue_timeout > 0s ? Clock::now() + queue_timeout : TimePoint::max()) {}

  // Repeats `call`, which returns an absl::Status or an absl::StatusOr, while etcd causes its
  // error.
  template <typename Call>
  auto RunCall(const Call& call) const {
    for (bool is_first = true;; is_first = false) {
      auto result = call();
      if (!WaitForRetry(GetStatus(result), is_first)) return result;
    }
  }

 private:
  static const absl::Status& GetStatus(const absl::Status& status) { return status; }
  static const absl::Status& GetStatus(const auto& result) { return result.status(); }
  bool WaitForRetry(const absl::Status& error, bool is_first) const;

  const TimePoint deadline_;
};

// Returns a parent that makes the calls of `parent` with `retry`.
std::shared_ptr<JobParent> AddStoreOutageRetry(std::shared_ptr<JobParent> parent,
                                               const StoreOutageRetry& retry);

}  // namespace flockfork
