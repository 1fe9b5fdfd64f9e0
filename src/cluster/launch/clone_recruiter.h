// Brings clones to the point where they wait for an ID, for a new fork and for restarts.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_context.h"
#include "cluster/control/call_tree.h"
#include "cluster/fork_image.h"
#include "cluster/placement/candidate_queue.h"
#include "cluster/placement/live_placement.h"
#include "cluster/start_priority.h"

namespace flockfork {

struct RecruitmentRequest {
  std::string fork_id;
  uint64_t epoch = 0;
  uint32_t clone_count = 0;
  uint32_t min_clone_count = 0;
  uint64_t memory_bytes = 0;
  PlacementRequest placement;
  TimePoint deadline;
  std::function<bool()> is_cancelled = [] { return false; };
};

// Asks the preferred hosts in parallel, and a spare for each one that refuses, fails or is much
// slower than the others. If the pool cannot supply min_clone_count hosts, it returns all that it
// holds before it tries again, so concurrent coordinators cannot deadlock. Not thread-safe.
class CloneRecruiter {
 public:
  CloneRecruiter(const ClusterContext& context, RecruitmentRequest request);
  // Cancels every reservation that is not kept.
  ~CloneRecruiter();

  // Ranks the hosts. The steps below include it if necessary.
  absl::Status ListCandidates();
  // The hosts that will be asked first. Call after ListCandidates.
  std::vector<proto::HostReference> GetPreferredHosts() const;

  // Optional first step, which needs no descriptor and so can overlap the capture. Both steps fail
  // with ResourceExhausted and the hosts' reasons, or with DeadlineExceeded.
  absl::Status ReserveHosts();

  // Returns the hosts of at least min_clone_count restored clones. `group` has the fork's other
  // participants, and `known_revision` is the newest store revision that the caller has seen.
  absl::StatusOr<std::vector<proto::HostReference>> RestoreClones(const ForkImage& image,
                                                                  proto::PageGroup group,
                                                                  int64_t known_revision);

  // Exempts the reservation on `host` from cancellation, because the store may assign it a clone.
  void KeepReservation(const proto::HostReference& host);

  // True if `host` has also restored a clone of an earlier round, which was returned.
  bool IsRestoreRepeated(const proto::HostReference& host) const;

 private:
  enum class Stage { kReserving, kReserved, kRestoring, kRestored };

  struct Reservation {
    Candidate candidate;
    uint64_t id = 0;
    Stage stage = Stage::kReserving;
    TimePoint call_start_time;
    std::shared_ptr<TreeCall> call;  // The latest one.
    bool is_connection_checked = false;
  };
  using ReservationIterator = std::list<Reservation>::iterator;

  struct Progress {
    size_t arrived_count = 0;
    size_t pending_count = 0;
    size_t slow_count = 0;  // Among the pending ones.
    size_t idle_count = 0;  // Among the pending ones: reserved, with no call in progress.
  };

  absl::Status AdvanceTo(Stage goal);
  Progress MeasureProgress(Stage goal) const;
  bool IsSlow(const Reservation& reservation, TimePoint now) const;
  absl::Status RefillCandidates();
  void ReplaceSlowHosts();
  absl::Status RetryAfterShortage();
  absl::Status DescribeShortage(size_t available_count) const;

  CallTree MakeCallTree();
  // Returns how many were started, which is fewer than `count` if the candidates run out.
  size_t StartReservations(size_t count);
  void AddReservation(CallTree& tree);
  void BypassSlowForwarders();
  void ReconnectSlowHosts();
  void StartRestores();
  void FinishCall(ReservationIterator reservation, const absl::Status& status, Stage next_stage);
  void StartCancellation(const Reservation& reservation);
  void CancelReservations();

  const SessionPriorityBoost priority_boost_{kCoordinatorNiceValue};
  const ClusterContext& context_;
  const RecruitmentRequest request_;
  CandidateQueue candidates_;  // Not yet asked.
  std::optional<TimePoint> last_refill_time_;
  HostRefusals refusals_;
  size_t best_available_count_ = 0;
  Duration retry_delay_ = 20ms;
  std::list<Reservation> reservations_;
  // Of the successful calls, in order of completion.
  std::vector<Duration> reserve_durations_;
  std::vector<Duration> restore_durations_;
  TimePoint last_answer_time_;
  std::map<std::string, int> restore_counts_;  // By host name.

  const ForkImage* image_ = nullptr;
  proto::RestoreCloneRequest restore_request_;

  ControlClient client_;  // Last, because its callbacks refer to the members above.
};

}  // namespace flockfork
