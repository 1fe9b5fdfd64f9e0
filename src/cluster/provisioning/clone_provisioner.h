// Brings clones to the point where they wait for an ID, for a new fork and for restarts.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/cluster_context.h"
#include "cluster/control/call_tree.h"
#include "cluster/fork_image.h"
#include "cluster/placement/live_placement.h"
#include "cluster/provisioning/host_selector.h"
#include "cluster/queue/queue_request.h"

namespace flockfork {

inline constexpr Duration kStoreFailoverTimeout = 5s;

struct ProvisioningRequest {
  std::string fork_id;
  uint64_t epoch = 0;
  uint32_t clone_count = 0;
  uint32_t min_clone_count = 0;
  uint64_t memory_bytes = 0;
  PlacementRequest placement;
  // If set, only its hosts are asked, and it limits clone_count.
  std::optional<proto::HostGrant> grant;
  TimePoint deadline;
  // After this time, a read of etcd gets kStoreFailoverTimeout instead of `deadline`.
  TimePoint queue_deadline = TimePoint::max();
  bool may_queue = false;  // These two are the HostSelector::Options.
  bool is_elastic = false;
  bool waits_for_draining_hosts = false;
  uint32_t owner_uid = 0;
  int64_t created_unix_us = 0;  // Of the fork, or 0 for a restart.
  std::function<bool()> is_cancelled = [] { return false; };
};

// Runs a HostSelector on the real pool. Not thread-safe.
class CloneProvisioner final : private HostSelectorIo {
 public:
  static constexpr Duration kCancellationTimeout = 300ms;

  CloneProvisioner(const ClusterContext& context, ProvisioningRequest request);
  // Cancels every reservation that is not kept.
  ~CloneProvisioner() override;

  // Optional first step. Returns the hosts that will be asked first; the next step reports errors.
  std::vector<proto::HostReference> PlaceClones();

  // Optional step that needs no descriptor, and so can overlap the capture. This step and the next
  // fail as HostSelector::RunStep does.
  absl::Status ReserveHosts();

  // Returns the hosts of at least min_clone_count restored clones. `group` has the fork's other
  // participants, and `known_revision` is the newest store revision that the caller has seen.
  absl::StatusOr<std::vector<proto::HostReference>> RestoreClones(const ForkImage& image,
                                                                  proto::PageGroup group,
                                                                  int64_t known_revision);

  // After a step has failed: returns every reservation, so that the fork holds none while it waits.
  void CancelReservations();
  // Makes the next RestoreClones ask the hosts of `grant`.
  void StartNextRound(proto::HostGrant grant, TimePoint deadline);

  // Replaces the estimate from before the capture. Returns ResourceExhausted if fewer than
  // min_clone_count hosts can hold the image, although enough could hold the estimate.
  absl::Status UpdateImageSize(uint64_t image_bytes);

  QueueRequest MakeQueueRequest(uint32_t owner_uid) const;
  std::vector<std::string> ListRefusingHosts() const;
  const HostSelector& GetSelector() const { return selector_; }

  // Exempts the reservation on `host` from cancellation, because the store may assign it a clone.
  void KeepReservation(const proto::HostReference& host) { selector_.KeepReservation(host); }

  bool IsRestoreRepeated(const proto::HostReference& host) const {
    return selector_.IsRestoreRepeated(host);
  }

 private:
  absl::Status RunSelector(HostSelector::Stage goal);
  void WaitForCancellations();
  TimePoint GetReadDeadline() const;
  absl::StatusOr<Placement> WaitForPlacement() const;
  void SupplyPlacement();
  bool CanKnownHostsSuffice() const;
  CallTree MakeCallTree();

  uint64_t GenerateReservationId() override;
  void StartReservations(std::span<const HostReservation> reservations) override;
  void StartRestores(std::span<const HostReservation> reservations,
                     std::span<const proto::HostReference> receivers) override;
  void BypassForwarder(const HostReservation& reservation) override;
  void ReconnectHost(const HostReservation& reservation) override;
  void CancelReservation(const HostReservation& reservation) override;
  void AbandonCalls() override;

  const ClusterContext& context_;
  ProvisioningRequest request_;
  HostSelector selector_;
  std::map<uint64_t, std::shared_ptr<TreeCall>> calls_;  // The latest one, by reservation ID.
  const ForkImage* image_ = nullptr;
  proto::RestoreCloneRequest restore_request_;

  ControlClient client_;  // Last, because its callbacks refer to the members above.
};

// Omits request.excluded_hosts, because a restart can have put a clone of the fork on a host after
// that host was granted.
Placement ConvertGrant(const proto::HostGrant& grant, const PlacementRequest& request);

}  // namespace flockfork
