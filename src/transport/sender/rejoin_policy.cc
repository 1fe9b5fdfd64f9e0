#include "transport/sender/rejoin_policy.h"

#include <algorithm>

#include "transport/timing.h"

namespace flockfork {
namespace {

constexpr Duration kMinJoinDelay = 100ms;
constexpr Duration kMinRetryDelay = 500ms;
constexpr uint32_t kMaxBackoffExponent = 5;
constexpr uint32_t kMaxTrialCount = 5;
constexpr Duration kEarlyJoinPeriod = 2s;
constexpr Duration kStableMembershipDuration = 1s;
// One pair of hosts may carry only a part of what all relays together deliver.
constexpr double kFirstRetryRateShare = 1.0 / 3;
// Each failed attempt costs the other members time, so later ones need better evidence.
constexpr double kLaterRetryRateShare = 0.85;

}  // namespace

void RejoinPolicy::HandleJoin(TimePoint now) {
  join_time_ = now;
  earliest_join_time_.reset();
  early_join_deadline_ = {};
  failure_time_.reset();
}

void RejoinPolicy::HandleFailure(bool is_link_slow, TimePoint up_to_date_time, Traffic traffic,
                                 TimePoint now) {
  const bool has_kept_up = up_to_date_time - join_time_ > kStableMembershipDuration;
  if (has_kept_up) removal_count_ = 0;
  if (has_kept_up || (removal_count_ == 0 && !is_link_slow)) {
    early_join_deadline_ = now + kEarlyJoinPeriod;
  }
  failure_time_ = now;
  failure_traffic_ = traffic;
}

void RejoinPolicy::HandleRemoval(TimePoint now) {
  earliest_join_time_ = now + ApplyBackoff(kMinJoinDelay);
  ++removal_count_;
}

bool RejoinPolicy::MayJoin(const proto::ReceiverStatus& status, std::optional<Traffic> traffic,
                           TimePoint now) const {
  if (!earliest_join_time_) return true;
  if (!HasBackoffEnded(status, now)) return false;
  return !status.is_catching_up() || now < early_join_deadline_ ||
         (traffic && IsRetryDue(*traffic, now));
}

bool RejoinPolicy::HasBackoffEnded(const proto::ReceiverStatus& status, TimePoint now) const {
  // A status with feedback was sent before the host learned of its removal.
  return now >= earliest_join_time_ && !status.has_feedback();
}

bool RejoinPolicy::HasTrialsLeft() const { return HasFailed() && removal_count_ <= kMaxTrialCount; }

Duration RejoinPolicy::ApplyBackoff(Duration delay) const {
  return delay * (1 << std::min(removal_count_, kMaxBackoffExponent));
}

bool RejoinPolicy::IsRetryDue(Traffic traffic, TimePoint now) const {
  const Duration retry_delay = ApplyBackoff(kMinRetryDelay);
  if (!failure_time_ || now - *failure_time_ < retry_delay) return false;
  // The required share falls with time, because the bottleneck may be the helper.
  const double min_host_bytes =
      (removal_count_ > 1 ? kLaterRetryRateShare : kFirstRetryRateShare) * ToSeconds(retry_delay) /
      ToSeconds(traffic.is_group_small ? retry_delay : now - *failure_time_) *
      static_cast<double>(traffic.stream_bytes - failure_traffic_.stream_bytes);
  return traffic.host_bytes >= failure_traffic_.host_bytes + static_cast<uint64_t>(min_host_bytes);
}

}  // namespace flockfork
