#pragma once

#include <cstdint>
#include <utility>

#include "transport/peer_context.h"
#include "transport/timing.h"

namespace flockfork {

// Slows a sender down while this host's interface queue is long. That queue is visible without
// waiting for feedback, and the host's fault requests and replies have to pass it.
//
// It is no measure of capacity. The kernel also counts datagrams that wait in one port of a bridge
// on the same machine, and other streams may keep the queue full. So it only scales the rate, by a
// factor that a stream overcomes if its members see no delay. See journal/page-flow-control.md.
class UplinkMonitor {
 public:
  explicit UplinkMonitor(const PeerContext& context) : context_(context) {}

  // Like Pacer::ChargeBytes, at a lower rate if the uplink is full.
  void ChargePacer(Pacer& pacer, size_t size_bytes, double rate) const {
    constexpr double kFullUplinkRateShare = 0.6;
    if (IsFull()) pacer.ResumeAfterIdle(context_.now);
    pacer.ChargeBytes(size_bytes, IsFull() ? kFullUplinkRateShare * rate : rate, context_.now);
  }

  // Must precede each transmission. `link_rate` is in bytes per second.
  void SampleQueue(double link_rate) {
    if (std::exchange(sample_time_, context_.now) == context_.now) return;
    const size_t queue_bytes = context_.io.GetSendQueueBytes();
    const bool is_long =
        queue_bytes > kMaxBatchBytes &&
        GetTransmissionTime(queue_bytes, link_rate) > context_.options.queue_delay_target * 3 / 2;
    if (long_queue_count_ == 0) long_queue_start_time_ = context_.now;
    long_queue_count_ = is_long ? long_queue_count_ + 1 : 0;
  }

  // A thread that wakes late sends a burst, so a queue counts only before two successive bursts.
  bool HasLongQueue() const { return long_queue_count_ >= 2; }

  // A queue that the lower rate has not drained in time is not this sender's, or is left to
  // feedback.
  bool IsFull() const {
    constexpr Duration kMaxDrainTime = 100ms;
    return HasLongQueue() && sample_time_ - long_queue_start_time_ < kMaxDrainTime;
  }

 private:
  const PeerContext& context_;
  TimePoint sample_time_;
  TimePoint long_queue_start_time_;
  uint32_t long_queue_count_ = 0;
};

}  // namespace flockfork
