#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"
#include "proto/transport.pb.h"

namespace flockfork {

struct PathQuality {
  // Between the server and the host, without a relay and without the time in the host's socket.
  Duration round_trip_time{};
  double status_loss_fraction = 0;
  // Of the datagrams that it is to forward. A relay holds each frame until they are repaired.
  double relay_loss_fraction = 0;
};

// Finds out from a host's status messages whether its link is much worse than the others'. The
// host's progress cannot show that: if a relay's uplink is degraded, the other members lack data.
class PathMonitor {
 public:
  void HandleStatus(const proto::ReceiverStatus& status, TimePoint now);
  // Counts datagrams that the host is sent as a relay.
  void RecordRelayedDatagrams(size_t datagram_count, bool is_repair);
  // Marks the path as degraded if it exceeds twice the members' `median` by a tolerance.
  void CompareWithMedian(const PathQuality& median, Duration round_trip_tolerance, TimePoint now);
  void MarkDegraded(TimePoint now, Duration min_duration = {});
  // Treats the path as degraded until `end_time`. Unlike a symptom, that lengthens no backoff.
  void StartProbation(TimePoint end_time) { probation_end_time_ = end_time; }

  const PathQuality& GetQuality() const { return quality_; }
  // Assumes that there is no further symptom until `time`.
  bool IsDegraded(TimePoint time) const { return IsInBackoff(time) || time < probation_end_time_; }
  // Orders degraded paths, mainly by their present symptoms.
  double GetSeverity() const;
  void LimitBackoff(Duration max_backoff) { backoff_ = std::min(backoff_, max_backoff); }

 private:
  bool IsInBackoff(TimePoint time) const { return time < symptom_time_ + backoff_; }
  void CountLostStatuses(uint32_t status_number);

  PathQuality quality_;
  std::array<Duration, 4> round_trip_times_{};  // The newest first.
  uint32_t status_number_ = 0;
  // Both decay with each status.
  double relayed_count_ = 0;
  double relay_repair_count_ = 0;
  TimePoint symptom_time_;
  // A slow link shows no symptom without load, so each new trial waits longer.
  Duration backoff_{};
  TimePoint probation_end_time_;
};

}  // namespace flockfork
