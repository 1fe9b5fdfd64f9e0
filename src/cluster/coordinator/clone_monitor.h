// The coordinator's calls to the hosts of its clones, and its detection of lost attempts.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/coordinator/coordinator_io.h"
#include "cluster/coordinator/host_prober.h"
#include "cluster/member/member_rules.h"

namespace flockfork {

// Releases each attempt, and then sends it one heartbeat per second. Heartbeats carry state updates
// and show whether the host answers: a lease can expire while its host is healthy. Not thread-safe.
class CloneMonitor {
 public:
  struct LostAttempt {
    uint32_t clone_id = 0;
    AttemptOutcome outcome;
  };

  // `earlier_calls` were made before a takeover, and count towards the response timeout.
  CloneMonitor(CoordinatorIo& io, UnansweredCallTimes earlier_calls)
      : io_(io), earlier_calls_(std::move(earlier_calls)) {}

  // Starts the calls that are due, and returns the attempts of `state` that must end.
  std::vector<LostAttempt> CheckClones(const ForkState& state, TimePoint now);

  // When CheckClones must run to bypass slow forwarders, or TimePoint::max().
  TimePoint GetBypassTime() const { return bypass_time_; }
  // True while the first ReleaseClone of some attempt is unanswered, for at most 1 s.
  bool IsReleasing(TimePoint now) const;
  // When the last release of an attempt number 1 was confirmed.
  TimePoint GetLastInitialReleaseTime() const { return last_initial_release_time_; }

 private:
  // What is known about the current attempt of one clone.
  struct Observation {
    bool IsReleasing(TimePoint now) const { return now < release_wait_deadline; }

    uint32_t attempt = 0;
    bool is_released = false;
    bool is_inherited = false;  // An earlier coordinator may have released the attempt.
    bool is_call_pending = false;
    TimePoint last_call_time;
    TimePoint retry_time;
    TimePoint release_wait_deadline;
    int64_t acknowledged_revision = 0;  // The host has the state of this revision.
    Duration response_latency{};
    std::optional<TimePoint> unanswered_since;  // The start time of the oldest unanswered call.
    std::optional<TimePoint> unleased_since;
    std::optional<std::string> refusal;  // Why the host can never run the attempt.
  };

  // True if the attempt's host gets heartbeats, and records the attempt's end after a kill.
  static bool MayBeRunning(const ForkState& state, uint32_t clone_id,
                           const Observation& observation);
  Observation& GetObservation(const ForkState& state, uint32_t clone_id);
  // Returns null unless the clone's host can be called now.
  Observation* FindCallableClone(const ForkState& state, uint32_t clone_id, TimePoint now);
  void ReleaseClones(const ForkState& state, TimePoint now);
  void StartReleaseCalls(const ForkState& state, std::vector<CoordinatorIo::ReleaseCall> calls,
                         TimePoint now);
  void SendHeartbeats(const ForkState& state, TimePoint now);
  proto::ForkStateUpdate MakeStateUpdate(const ForkState& state, int64_t known_revision);
  CoordinatorIo::StatusCallback TrackCall(Observation& observation, int64_t revision,
                                          TimePoint start_time);

  Duration GetResponseTimeout(TimePoint now) const;
  std::optional<std::string> FindLossCause(Observation& observation, HostStatus host_status,
                                           Duration response_timeout, TimePoint now) const;

  CoordinatorIo& io_;
  UnansweredCallTimes earlier_calls_;             // Empty after the first CheckClones.
  std::map<uint32_t, Observation> observations_;  // By clone ID.
  bool has_checked_clones_ = false;
  TimePoint bypass_time_ = TimePoint::max();
  TimePoint last_initial_release_time_;
  std::string serialized_record_;
  int64_t serialized_record_revision_ = 0;
};

HostStatus GetMemberHostStatus(CoordinatorIo& io, const ForkState& state, uint32_t member_id);

// Returns the failure reason of an attempt whose `host` was lost because of `cause`.
std::string DescribeHostLoss(const proto::HostReference& host, const std::string& cause);

}  // namespace flockfork
