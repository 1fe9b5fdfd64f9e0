#pragma once

#include <cstddef>
#include <cstdint>

#include "network.h"

namespace flockfork::simulator {

// A bulk TCP connection with loss-based congestion control, which keeps a drop-tail queue full.
class TcpFlow {
 public:
  struct Config {
    size_t source = 0;
    size_t destination = 0;
    size_t segment_bytes = 0;
  };

  TcpFlow(Network& network, const Config& config) : network_(network), config_(config) {}

  // Sends what the congestion window allows. Acknowledgements then keep the flow running.
  void SendSegments();
  void StopSending() { is_stopped_ = true; }
  uint64_t GetDeliveredBytes() const { return delivered_bytes_; }

 private:
  void HandleFeedback(uint64_t segment_index, bool is_delivered);

  Network& network_;
  Config config_;
  bool is_stopped_ = false;
  double window_segment_count_ = 2;
  uint64_t outstanding_count_ = 0;
  uint64_t sent_count_ = 0;
  // The window has already been reduced for the losses before this segment. 0 during slow start.
  uint64_t recovery_end_index_ = 0;
  uint64_t delivered_bytes_ = 0;
};

}  // namespace flockfork::simulator
