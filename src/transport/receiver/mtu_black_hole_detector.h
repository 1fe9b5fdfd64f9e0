#pragma once

#include <cstdint>
#include <utility>

#include "transport/peer_context.h"

namespace flockfork {

// Lowers PeerContext::path_mtu if the path delivers control messages but no large datagram, as one
// with a narrower link does if it drops IP fragments.
class MtuBlackHoleDetector {
 public:
  explicit MtuBlackHoleDetector(PeerContext& context) : context_(context) {}

  void HandleStreamDatagram(size_t size_bytes, bool is_repair) {
    if (is_repair || size_bytes + kIpAndUdpHeaderBytes > GetFallbackMtu())
      stalled_interval_count_ = 0;
  }

  void HandleAnnouncement() {
    if (context_.now - interval_start_time_ < kHeartbeatInterval * 3 / 4) return;
    interval_start_time_ = context_.now;
    const uint64_t request_count = context_.counters.repair_requests;
    if (std::exchange(repair_request_count_, request_count) == request_count ||
        ++stalled_interval_count_ < kMaxStalledIntervalCount) {
      return;
    }
    stalled_interval_count_ = 0;
    context_.path_mtu = GetFallbackMtu();
  }

 private:
  static constexpr uint32_t kEthernetMtu = 1500;
  static constexpr int kMaxStalledIntervalCount = 8;

  uint32_t GetFallbackMtu() const {
    return context_.path_mtu > kEthernetMtu ? kEthernetMtu : kMinMtu;
  }

  PeerContext& context_;
  TimePoint interval_start_time_;
  uint64_t repair_request_count_ = 0;
  int stalled_interval_count_ = 0;
};

}  // namespace flockfork
