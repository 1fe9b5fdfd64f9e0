#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "transport/peer_context.h"
#include "transport/timing.h"

namespace flockfork {

// Finds out whether IP multicast reaches every member, at the start and for as long as the server
// runs. Members report how many multicast datagrams they have received, and the server sends
// probes so that this count must increase.
class MulticastDetector {
 public:
  explicit MulticastDetector(PeerContext& context)
      : context_(context), is_multicast_(context.options.fan_out == FanOut::kMulticast) {}

  void AddMember(Endpoint endpoint);
  void RemoveMember(Endpoint endpoint);
  // `end_sequence` is the end of the stream as far as the member knows it.
  void HandleReport(Endpoint endpoint, uint32_t multicast_datagram_count, Sequence end_sequence);
  // Probes more often while `is_stream_active`.
  void RunDueActions(bool is_stream_active, Wakeup& wakeup);
  // The size of the stream's datagrams. A network may deliver only smaller ones by multicast.
  void SetProbeBytes(size_t size_bytes) { probe_bytes_ = size_bytes; }

  bool IsMulticast() const { return is_multicast_; }
  bool ReachesOnlySomeMembers() const;

 private:
  // Where the measurement of a member's share of the multicast datagrams began.
  struct Sample {
    uint32_t datagram_count = 0;
    Sequence end_sequence = 0;
    TimePoint time;
  };

  struct Member {
    uint32_t datagram_count = 0;
    uint64_t acknowledged_probe_count = 0;  // `probe_count_` when `datagram_count` last increased.
    bool is_reached = false;
    bool is_rate_limited = false;
    std::optional<Sample> sample;
  };

  void MeasureDelivery(Member& member, const Sample& current);
  void SendProbe();
  void UpdateFanOut();

  PeerContext& context_;
  absl::flat_hash_map<Endpoint, Member> members_;
  bool is_multicast_;
  bool has_new_member_ = false;
  size_t probe_bytes_ = kMinDatagramBytes;
  uint64_t probe_count_ = 0;  // Of periodic probes.
  TimePoint periodic_probe_time_;
  TimePoint probe_time_;
  TimePoint suspension_end_time_;
  int suspension_count_ = 0;
};

}  // namespace flockfork
