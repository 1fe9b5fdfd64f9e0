// The coordinator's calls to the hosts of its clones, and its verdict on lost attempts.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/cluster_context.h"
#include "cluster/control/call_tree.h"
#include "cluster/coordinator/host_prober.h"
#include "cluster/member/member_rules.h"
#include "store/fork_state.h"

namespace flockfork {

// Releases each attempt, and then sends it one heartbeat per second. Heartbeats carry state updates
// and show whether the host answers: a lease can expire while its host is healthy. Not thread-safe.
class CloneMonitor {
 public:
  struct LostAttempt {
    uint32_t clone_id = 0;
    AttemptOutcome outcome;
  };

  CloneMonitor(const ClusterContext& context, const std::string& fork_id, uint64_t epoch,
               HostSilences initial_silences)
      : context_(context),
        initial_silences_(std::move(initial_silences)),
        client_(context.channels, fork_id, epoch) {}

  // Starts the calls that are due, and returns the attempts of `state` that must end. Waits only
  // for first calls, for at most 1 s.
  std::vector<LostAttempt> CheckClones(const ForkState& state);

  // When the last answer to a first call for an attempt number 1 arrived.
  TimePoint GetLastInitialReleaseTime() const { return last_initial_release_time_; }

 private:
  // What is known about the current attempt of one clone.
  struct Observation {
    uint32_t attempt = 0;
    bool is_released = false;
    bool is_call_pending = false;
    std::shared_ptr<TreeCall> call;  // The latest one.
    TimePoint next_call_time;
    int64_t forwarded_revision = 0;  // The host has the state of this revision.
    Duration answer_latency{};
    std::optional<TimePoint> silent_since;  // The start of the oldest unanswered call.
    std::optional<TimePoint> unleased_since;
    std::optional<std::string> refusal;  // Why the host can never run the attempt.
  };

  Observation& GetObservation(const ForkState& state, uint32_t clone_id);
  // Returns the clones that were called for the first time.
  std::vector<uint32_t> StartDueCalls(const ForkState& state);
  void AddCall(CallTree& tree, const ForkState& state, uint32_t clone_id);
  ControlClient::Callback<proto::EmptyReply> TrackCall(const ForkState& state, uint32_t clone_id);
  Duration GetSilenceTimeout() const;
  std::optional<std::string> FindLossCause(const ForkState& state, uint32_t clone_id,
                                           Duration silence_timeout);

  const ClusterContext& context_;
  HostSilences initial_silences_;                 // Empty after the first CheckClones.
  std::map<uint32_t, Observation> observations_;  // By clone ID.
  TimePoint last_initial_release_time_;
  ControlClient client_;  // Last, because its callbacks refer to the members above.
};

// True if the host of `member_id` has no lease or has restarted.
bool IsMemberHostDown(HostDirectory& hosts, const ForkState& state, uint32_t member_id);

}  // namespace flockfork
