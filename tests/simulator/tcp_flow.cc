#include "tcp_flow.h"

#include <algorithm>

namespace flockfork::simulator {
namespace {

// Linux's values: CUBIC's decrease, its smallest window, and the default limit of a send buffer.
constexpr double kDecreaseFactor = 0.7;
constexpr double kMinWindowSegmentCount = 2;
constexpr double kMaxWindowBytes = 4 << 20;

}  // namespace

void TcpFlow::SendSegments() {
  while (!is_stopped_ && static_cast<double>(outstanding_count_ + 1) <= window_segment_count_) {
    ++outstanding_count_;
    network_.SendSegment(
        config_.source, config_.destination, config_.segment_bytes,
        [this, index = sent_count_++](bool is_delivered) { HandleFeedback(index, is_delivered); });
  }
}

void TcpFlow::HandleFeedback(uint64_t segment_index, bool is_delivered) {
  --outstanding_count_;
  if (is_delivered) {
    delivered_bytes_ += config_.segment_bytes;
    window_segment_count_ += recovery_end_index_ == 0 ? 1 : 1 / window_segment_count_;
  } else if (segment_index >= recovery_end_index_) {
    recovery_end_index_ = sent_count_;
    window_segment_count_ *= kDecreaseFactor;
  }
  window_segment_count_ = std::clamp(window_segment_count_, kMinWindowSegmentCount,
                                     kMaxWindowBytes / static_cast<double>(config_.segment_bytes));
  SendSegments();
}

}  // namespace flockfork::simulator
