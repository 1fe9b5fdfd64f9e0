// Decides which hosts get the clones of a fork or of a restart. Does no I/O and reads no clock.
#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "cluster/placement/candidate_queue.h"

namespace flockfork {

// A host's answer to a call for its previous daemon.
inline constexpr char kDaemonRestartedMessage[] = "its daemon has restarted";

// The capacity for one clone that a host has been asked for.
struct HostReservation {
  uint64_t id = 0;
  proto::HostReference host;
  uint32_t expected_clone_count = 0;  // The host declines if it has more clones.
};

// Every effect that a HostSelector has on the pool. No method blocks or calls back.
class HostSelectorIo {
 public:
  virtual ~HostSelectorIo() = default;

  // Higher than every earlier ID of this daemon.
  virtual uint64_t GenerateReservationId() = 0;
  // Each call that these two start ends with HandleAnswer or HandleDecline.
  virtual void StartReservations(std::span<const HostReservation> reservations) = 0;
  // `receivers` are the hosts of all restores so far, these included.
  virtual void StartRestores(std::span<const HostReservation> reservations,
                             std::span<const proto::HostReference> receivers) = 0;
  // Makes the call in progress directly, unless that has been done.
  virtual void BypassForwarder(const HostReservation& reservation) = 0;
  // Repeats the call in progress on a new connection, unless the old one is established.
  virtual void ReconnectHost(const HostReservation& reservation) = 0;
  virtual void CancelReservation(const HostReservation& reservation) = 0;
  // Ends all calls in progress without an answer.
  virtual void AbandonCalls() = 0;
};

// Asks the preferred hosts in parallel, and a spare for each one that refuses, fails or is much
// slower than the others. If the pool cannot supply min_clone_count hosts, it returns all that it
// holds and ends the round, so concurrent coordinators cannot deadlock. Not thread-safe.
class HostSelector {
 public:
  enum class Stage { kReserving, kReserved, kRestoring, kRestored };

  struct Options {
    uint32_t clone_count = 0;
    uint32_t min_clone_count = 0;
    TimePoint deadline;
    uint32_t seed = 0;
    // A shortage sends the fork to the queue, which knows the free hosts. So a round yields to
    // forks that wait there, and ends before it has asked every host of a large pool.
    bool may_queue = false;
    bool is_elastic = false;  // The fork can add clones later, so it hardly waits for slow hosts.
  };

  static constexpr Duration kStepInterval = 10ms;

  HostSelector(HostSelectorIo& io, const Options& options)
      : io_(io), options_(options), candidates_(options.seed) {}

  // Follows a round that has failed. The first round starts at construction.
  void StartNextRound(uint32_t clone_count, TimePoint deadline);

  bool HasReservedMinimum() const {
    return reservations_.size() - CountReservations(Stage::kReserving) >= options_.min_clone_count;
  }

  // `goal` is kReserved or kRestored.
  void SetGoal(Stage goal, TimePoint now);

  // Call after each event, and at least every kStepInterval. Returns std::nullopt until enough
  // hosts have reached the goal, or that has failed: with ResourceExhausted and the hosts' reasons,
  // with DeadlineExceeded, or with the error of a placement.
  std::optional<absl::Status> RunStep(TimePoint now);

  // An error here means that no further round can succeed.
  const absl::Status& GetPlacementError() const { return placement_error_; }
  // True if so many hosts have answered with an error that the fork itself must be the cause.
  // Timeouts and restarts of daemons do not count.
  bool HasPersistentFailures() const;
  size_t CountSlowHosts() const { return slow_host_names_.size(); }
  size_t CountTimedOutRounds() const { return timed_out_round_numbers_.size(); }
  // Of all rounds so far.
  HostRefusals ListRefusals() const;
  // The same without the hosts that could never run a clone, if the others suffice.
  HostRefusals ListWaitCauses() const;
  absl::Status DescribeShortage(size_t available_count = 0) const;

  // True while the selector waits for HandlePlacement, as it does at first.
  bool NeedsPlacement() const { return placement_need_ != PlacementNeed::kNone; }
  // `may_lack_hosts` says that healthy hosts are likely to be listed again soon.
  void HandlePlacement(absl::StatusOr<Placement> placement, bool may_lack_hosts, TimePoint now);
  void HandleAnswer(uint64_t reservation_id, const absl::Status& status, TimePoint now);
  // The host has `clone_count` clones, more than expected_clone_count.
  void HandleDecline(uint64_t reservation_id, uint32_t clone_count);

  // The hosts that will be asked first.
  std::vector<proto::HostReference> GetPreferredHosts() const;
  // True if some host has failed in spite of capacity, and none is full.
  bool HasOnlyFailures() const { return !failed_host_names_.empty() && full_host_names_.empty(); }
  // At most clone_count of them, in the order in which they were asked.
  std::vector<proto::HostReference> GetRestoredHosts() const;
  // True if `host` has also restored a clone of an earlier round, which was returned.
  bool IsRestoreRepeated(const proto::HostReference& host) const;

  // Exempts the restored clone on `host` from CancelReservations.
  void KeepReservation(const proto::HostReference& host);
  void CancelReservations();

 private:
  enum class PlacementNeed { kNone, kOptional, kRequired };

  struct Reservation : HostReservation {
    Candidate candidate;
    Stage stage = Stage::kReserving;
    TimePoint call_start_time;
    bool is_connection_checked = false;
  };

  struct Progress {
    size_t arrived_count = 0;
    size_t pending_count = 0;
    size_t slow_count = 0;  // Among the pending ones.
    size_t idle_count = 0;  // Among the pending ones: reserved, with no call in progress.
  };

  Progress MeasureProgress(TimePoint now) const;
  bool IsSlow(const Reservation& reservation, TimePoint now) const;
  size_t CountReservations(Stage stage) const;
  // Returns how many were started, which is fewer than `count` if the candidates run out.
  size_t StartReservations(size_t count, TimePoint now);
  void StartRestores(TimePoint now);
  void ReplaceSlowHosts(TimePoint now);
  bool IsPoolFull() const { return round_number_ > 1 || has_yielded_ || !full_host_names_.empty(); }
  void RecordFailure(const std::string& host_name, const absl::Status& status);
  size_t GetMaxRefusalCount() const;
  bool IsQueueFasterThanSlowHosts(TimePoint now) const;
  absl::Status EndRound(size_t available_count);

  HostSelectorIo& io_;
  Options options_;
  uint32_t round_number_ = 1;
  Stage goal_ = Stage::kReserved;
  TimePoint partial_success_time_;  // From then on, slow hosts beyond the minimum are not awaited.
  PlacementNeed placement_need_ = PlacementNeed::kRequired;
  TimePoint last_placement_time_;
  absl::Status placement_error_;
  CandidateQueue candidates_;                     // Not yet asked.
  std::map<uint64_t, Reservation> reservations_;  // By ID.

  HostRefusals refusals_;
  std::set<std::string> full_host_names_;      // Those in refusals_ that lack capacity.
  std::set<std::string> unusable_host_names_;  // Those in refusals_ that were never asked.
  bool is_owner_refused_ = false;              // By the last refusal.
  size_t best_available_count_ = 0;
  size_t usable_host_count_ = 0;  // In the first placement.
  bool has_yielded_ = false;      // To the forks in the queue.
  size_t round_refusal_count_ = 0;
  // Of the failures in spite of capacity.
  std::set<std::string> failed_host_names_;
  std::set<uint32_t> timed_out_round_numbers_;
  // Of those failures that no fault of a host explains.
  std::set<std::string> rejecting_host_names_;
  std::set<uint32_t> rejected_round_numbers_;
  std::set<std::string> slow_host_names_;
  Duration slow_host_timeout_ = 500ms;

  // Of the successful calls, in order of completion.
  std::vector<Duration> reserve_durations_;
  std::vector<Duration> restore_durations_;
  TimePoint last_answer_time_;
  std::map<std::string, int> restore_counts_;  // By host name.
};

}  // namespace flockfork
