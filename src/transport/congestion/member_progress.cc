#include "transport/congestion/member_progress.h"

#include <algorithm>

#include "transport/timing.h"

namespace flockfork {
namespace {

constexpr uint64_t kSampleBytes = 128 << 10;
constexpr Duration kMaxSampleDuration = 25ms;

}  // namespace

void ReceivedRateMeter::HandleFeedback(const proto::StreamFeedback& feedback,
                                       Duration min_duration) {
  const std::chrono::microseconds duration(feedback.arrival_time_us() - arrival_time_us_);
  const uint64_t size_bytes = feedback.received_bytes() - received_bytes_;
  const bool is_enough =
      duration >= min_duration && (size_bytes >= kSampleBytes || duration >= kMaxSampleDuration);
  if (received_bytes_ > 0 && !is_enough) return;
  // A sample that spans an idle period says nothing about the link.
  const bool is_valid =
      received_bytes_ > 0 && duration < 3 * std::max(min_duration, kMaxSampleDuration);
  rate_ = is_valid ? static_cast<double>(size_bytes) / ToSeconds(duration) : 0;
  if (is_valid) mean_rate_ += (rate_ - mean_rate_) / 2;
  received_bytes_ = feedback.received_bytes();
  arrival_time_us_ = feedback.arrival_time_us();
}

bool MemberProgress::IsFeedbackCurrent(const proto::StreamFeedback& feedback,
                                       const StreamLog& log) const {
  return feedback.start_sequence() == start_sequence &&
         feedback.cumulative_sequence() >= cumulative_sequence &&
         feedback.cumulative_sequence() <= feedback.end_sequence() &&
         feedback.end_sequence() >= end_sequence &&
         feedback.end_sequence() <= log.GetEndSequence() &&
         feedback.received_bytes() >= std::max(reported_bytes, feedback.duplicate_bytes());
}

}  // namespace flockfork
