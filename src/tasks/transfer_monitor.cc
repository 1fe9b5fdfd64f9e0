#include "tasks/transfer_monitor.h"

#include <algorithm>
#include <utility>

namespace flockfork {
namespace {

// Longer than a retransmission timeout of TCP.
constexpr Duration kRateInterval = 500ms;
// TCP divides a saturated link unevenly.
constexpr double kMinShareFraction = 1.0 / 3;
constexpr double kFullLinkFraction = 0.7;

}  // namespace

void TransferMonitor::RecordTransfer(uint64_t worker_id, uint64_t received_bytes, bool is_sending) {
  interval_bytes_ += received_bytes;
  if (is_sending) {
    senders_[worker_id].interval_bytes += received_bytes;
  } else {
    senders_.erase(worker_id);
  }
}

void TransferMonitor::UpdateRates(TimePoint now) {
  if (now < interval_start_time_ + kRateInterval) return;
  const std::chrono::duration<double> interval = now - std::exchange(interval_start_time_, now);
  const auto take_rate = [interval](uint64_t& byte_count) {
    return static_cast<double>(std::exchange(byte_count, 0)) / interval.count();
  };
  const double total_rate = take_rate(interval_bytes_);
  peak_bytes_per_second_ = std::max(peak_bytes_per_second_, total_rate);
  is_link_full_ = total_rate > kFullLinkFraction * peak_bytes_per_second_;
  for (auto& [worker_id, sender] : senders_) {
    const double equal_rate = peak_bytes_per_second_ / static_cast<double>(senders_.size());
    const bool is_below_share = take_rate(sender.interval_bytes) <= kMinShareFraction * equal_rate;
    sender.is_slow = !std::exchange(sender.is_new, false) && is_below_share;
  }
}

bool TransferMonitor::IsLinkLimited(uint64_t worker_id) const {
  const auto sender = senders_.find(worker_id);
  return sender != senders_.end() && !sender->second.is_slow;
}

}  // namespace flockfork
