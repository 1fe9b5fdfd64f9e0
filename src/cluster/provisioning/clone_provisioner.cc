#include "cluster/provisioning/clone_provisioner.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

#include "base/random.h"
#include "base/status.h"
#include "cluster/placement/delay_scheduling.h"
#include "cluster/placement/parent_history.h"
#include "config/daemon_config.h"
#include "paging/image/resume_pages.h"
#include "store/fork_store.h"
#include "store/host_catalog.h"
#include "store/host_directory.h"
#include "store/host_registry.h"

namespace flockfork {
namespace {

// A reservation outlives the deadline by this time, in which a successor of a lost coordinator can
// still release the clones of a committed fork.
constexpr Duration kReservationGracePeriod = 10s;
// After leases have expired together, the healthy hosts are listed again within this time.
constexpr Duration kRegistrationPeriod = 5s;
constexpr Duration kRenewalTimeout = 2s;
constexpr Duration kPlacementRetryInterval = 50ms;

uint32_t GetCloneCount(const ProvisioningRequest& request) {
  return std::min<uint32_t>(request.clone_count,
                            request.grant ? request.grant->hosts_size() : UINT32_MAX);
}

}  // namespace

Placement ConvertGrant(const proto::HostGrant& grant, const PlacementRequest& request) {
  Placement placement;
  for (const auto* hosts : {&grant.hosts(), &grant.spare_hosts()}) {
    for (const auto& host : *hosts) {
      if (request.excluded_hosts.contains(host.name())) continue;
      // The queue has weighed the hosts' load, so none of them may decline.
      placement.candidates.push_back({.host = host, .clone_count = UINT32_MAX});
    }
  }
  return placement;
}

CloneProvisioner::CloneProvisioner(const ClusterContext& context, ProvisioningRequest request)
    : context_(context),
      request_(std::move(request)),
      selector_(*this, {.clone_count = GetCloneCount(request_),
                        .min_clone_count = request_.min_clone_count,
                        .deadline = request_.deadline,
                        .seed = GenerateRandom<uint32_t>(),
                        .may_queue = request_.may_queue,
                        .is_elastic = request_.is_elastic || request_.grant}),
      client_(context.channels, request_.fork_id, request_.epoch) {}

CloneProvisioner::~CloneProvisioner() {
  selector_.CancelReservations();
  client_.Drain();
}

void CloneProvisioner::CancelReservations() {
  selector_.CancelReservations();
  WaitForCancellations();
}

// A fork that is not elastic fails at its deadline, and leaves the remaining wait to the
// destructor.
void CloneProvisioner::WaitForCancellations() {
  const bool fails_at_deadline = request_.may_queue && !request_.is_elastic;
  client_.Drain(fails_at_deadline ? request_.deadline : TimePoint::max());
}

void CloneProvisioner::StartNextRound(proto::HostGrant grant, TimePoint deadline) {
  request_.grant = std::move(grant);
  request_.deadline = deadline;
  selector_.StartNextRound(GetCloneCount(request_), deadline);
}

absl::Status CloneProvisioner::UpdateImageSize(uint64_t image_bytes) {
  if (image_bytes <= request_.memory_bytes) return absl::OkStatus();
  const PlacementRequest estimate = request_.placement;
  request_.memory_bytes = request_.placement.demand.image_bytes = image_bytes;
  const auto hosts = context_.hosts.GetLiveHosts(request_.deadline);
  if (!hosts.ok()) return absl::OkStatus();
  const Placement placement = RankHosts(*hosts, /*usage=*/{}, request_.placement);
  if (placement.candidates.size() >= request_.min_clone_count ||
      (!request_.is_elastic &&
       RankHosts(*hosts, /*usage=*/{}, estimate).candidates.size() < request_.min_clone_count) ||
      CanKnownHostsSuffice()) {
    return absl::OkStatus();
  }
  return absl::ResourceExhaustedError(
      absl::StrFormat("only %d of min_clone_count=%d hosts can hold the image of %d MiB%s",
                      placement.candidates.size(), request_.min_clone_count, image_bytes >> 20,
                      SummarizeRefusals(placement.refusals)));
}

QueueRequest CloneProvisioner::MakeQueueRequest(uint32_t owner_uid) const {
  return {.fork_id = request_.fork_id,
          .owner_uid = owner_uid,
          .min_clone_count = request_.min_clone_count,
          .max_clone_count = request_.clone_count,
          .placement = request_.placement,
          .refusing_hosts = ListRefusingHosts(),
          .refusal_summary = SummarizeRefusals(selector_.ListWaitCauses()),
          .is_elastic = request_.is_elastic};
}

std::vector<std::string> CloneProvisioner::ListRefusingHosts() const {
  std::vector<std::string> names;
  for (const auto& [name, reason] : selector_.ListRefusals()) names.push_back(name);
  return names;
}

std::vector<proto::HostReference> CloneProvisioner::PlaceClones() {
  SupplyPlacement();
  return selector_.GetPreferredHosts();
}

absl::Status CloneProvisioner::ReserveHosts() {
  return RunSelector(HostSelector::Stage::kReserved);
}

absl::StatusOr<std::vector<proto::HostReference>> CloneProvisioner::RestoreClones(
    const ForkImage& image, proto::PageGroup group, int64_t known_revision) {
  image_ = &image;
  // Without the new hosts: they hold no pages yet, and learn of each other from the store.
  *restore_request_.mutable_group() = std::move(group);
  *restore_request_.mutable_generation() = image.spec;
  restore_request_.set_known_revision(known_revision);
  // Without them the clones fault on these pages, behind any bulk data, and report a failed read.
  if (context_.config.transport.is_startup_push_enabled && image.generation->IsComplete()) {
    restore_request_.set_resume_pages(
        EncodeResumePages(ImageIndex(image.descriptor.layout()), *image.generation).value_or(""));
  }
  FF_RETURN_IF_ERROR(RunSelector(HostSelector::Stage::kRestored));
  std::vector<proto::HostReference> hosts = selector_.GetRestoredHosts();
  if (const size_t slow_host_count = selector_.CountSlowHosts(); slow_host_count > 0) {
    spdlog::info("fork_id={} sought spares for slow_host_count={}", request_.fork_id,
                 slow_host_count);
  }
  context_.parent_history.AddHosts(image.spec.image_id(), hosts);
  return hosts;
}

absl::Status CloneProvisioner::RunSelector(HostSelector::Stage goal) {
  selector_.SetGoal(goal, Clock::now());
  while (!request_.is_cancelled()) {
    if (selector_.NeedsPlacement()) SupplyPlacement();
    std::optional<absl::Status> outcome = selector_.RunStep(Clock::now());
    if (calls_.empty()) WaitForCancellations();  // No other call can be in progress.
    if (outcome) return *std::move(outcome);
    if (!selector_.NeedsPlacement()) {
      client_.Poll(std::min(request_.deadline, Clock::now() + HostSelector::kStepInterval));
    }
  }
  return absl::CancelledError("the fork was cancelled");
}

TimePoint CloneProvisioner::GetReadDeadline() const {
  if (request_.queue_deadline >= request_.deadline) return request_.deadline;
  return std::min(request_.deadline,
                  std::max(request_.queue_deadline, Clock::now()) + kStoreFailoverTimeout);
}

// A new fork fails if the hosts are too few, and a healthy host is unlisted until the renewal that
// follows the expiry of its lease.
absl::StatusOr<Placement> CloneProvisioner::WaitForPlacement() const {
  auto placement = PlaceOnLiveHosts(context_, request_.placement, GetReadDeadline());
  const auto lacks_hosts = [&] {
    return placement.ok() && placement->candidates.size() < request_.min_clone_count;
  };
  if (!request_.may_queue || image_ != nullptr || !lacks_hosts()) return placement;
  const auto known_hosts = HostCatalog(context_.forks.GetEtcdClient()).ListHosts(GetReadDeadline());
  if (!known_hosts.ok() || std::ranges::all_of(*known_hosts, &KnownHost::is_up)) return placement;
  const TimePoint now = Clock::now();
  const TimePoint end_time = now + std::min(kRenewalTimeout, (request_.deadline - now) / 2);
  while (lacks_hosts() && Clock::now() < end_time) {
    std::this_thread::sleep_for(kPlacementRetryInterval);
    placement = PlaceOnLiveHosts(context_, request_.placement, GetReadDeadline());
  }
  return placement;
}

void CloneProvisioner::SupplyPlacement() {
  const auto grant = std::exchange(request_.grant, std::nullopt);
  auto placement = grant ? ConvertGrant(*grant, request_.placement) : WaitForPlacement();
  if (placement.ok() && !grant && request_.may_queue && request_.is_elastic &&
      GetColdHostDelay(request_.placement.demand) > 0s) {
    RemoveColdCandidates(placement->candidates, request_.clone_count);
  }
  const TimePoint now = Clock::now();
  const bool may_lack_hosts =
      now - kRegistrationPeriod < context_.registry.GetLastExpiryTime() ||
      (placement.ok() && placement->is_this_host_unlisted) ||
      (request_.is_elastic && placement.ok() &&
       placement->candidates.size() < request_.min_clone_count && CanKnownHostsSuffice());
  selector_.HandlePlacement(std::move(placement), may_lack_hosts, now);
}

// Counts the hosts that are down too. An elastic fork waits for them in the queue.
bool CloneProvisioner::CanKnownHostsSuffice() const {
  auto hosts = HostCatalog(context_.forks.GetEtcdClient()).ListHosts(GetReadDeadline());
  if (!hosts.ok()) return false;
  std::vector<proto::HostRecord> records;
  for (KnownHost& host : *hosts) {
    // A drain of clone hosts only delays a job.
    if (request_.waits_for_draining_hosts) host.record.set_is_draining(false);
    records.push_back(std::move(host.record));
  }
  return RankHosts(records, {}, request_.placement).candidates.size() >= request_.min_clone_count;
}

CallTree CloneProvisioner::MakeCallTree() {
  return {client_, context_.config.min_tree_clone_count, request_.deadline + 1s};
}

uint64_t CloneProvisioner::GenerateReservationId() {
  // Shared, because one epoch of a fork has several provisioners in sequence.
  static std::atomic<uint64_t> last_id = 0;
  return ++last_id;
}

void CloneProvisioner::StartReservations(std::span<const HostReservation> reservations) {
  CallTree tree = MakeCallTree();
  for (const HostReservation& reservation : reservations) {
    proto::ReserveCloneRequest request;
    request.set_reservation_id(reservation.id);
    request.set_expected_clone_count(reservation.expected_clone_count);
    const auto on_finish = [this, id = reservation.id](const absl::Status& status,
                                                       const proto::ReserveCloneReply& reply) {
      if (status.ok() && !reply.is_reserved()) {
        selector_.HandleDecline(id, reply.clone_count());
      } else {
        selector_.HandleAnswer(id, status, Clock::now());
      }
    };
    calls_[reservation.id] = tree.AddCall(reservation.host, kReserveClone, request, on_finish);
  }
  proto::ReserveCloneRequest shared_request;
  shared_request.set_memory_bytes(request_.memory_bytes);
  shared_request.set_core_count(request_.placement.demand.core_count);
  shared_request.set_clone_memory_bytes(request_.placement.demand.memory_bytes);
  shared_request.set_parent_key(request_.placement.demand.parent_key);
  shared_request.set_owner_uid(request_.owner_uid);
  shared_request.set_fork_age_us(GetUnixMicroseconds() - request_.created_unix_us);
  shared_request.set_timeout_us(ToMicroseconds(request_.deadline - Clock::now()));
  shared_request.set_lifetime_ms(
      ToMicroseconds(request_.deadline - Clock::now() + kReservationGracePeriod) / 1000);
  tree.Start(shared_request);
}

void CloneProvisioner::StartRestores(std::span<const HostReservation> reservations,
                                     std::span<const proto::HostReference> receivers) {
  proto::PageGroup group = restore_request_.group();
  group.mutable_receivers()->Add(receivers.begin(), receivers.end());
  image_->generation->UpdateGroup(ToPeerGroup(group));
  CallTree tree = MakeCallTree();
  for (const HostReservation& reservation : reservations) {
    proto::RestoreCloneRequest request;
    request.set_reservation_id(reservation.id);
    const auto on_finish = [this, id = reservation.id](const absl::Status& status,
                                                       const proto::EmptyReply&) {
      selector_.HandleAnswer(id, status, Clock::now());
    };
    calls_[reservation.id] = tree.AddCall(reservation.host, kRestoreClone, request, on_finish);
  }
  tree.Start(restore_request_);
}

void CloneProvisioner::BypassForwarder(const HostReservation& reservation) {
  calls_.at(reservation.id)->CallDirectly();
}

void CloneProvisioner::ReconnectHost(const HostReservation& reservation) {
  if (context_.channels.DropConnectingChannel(reservation.host)) {
    calls_.at(reservation.id)->RepeatDirectly();
  }
}

// Best effort: a reservation that is not cancelled expires.
void CloneProvisioner::CancelReservation(const HostReservation& reservation) {
  proto::CancelReservationRequest request;
  request.set_reservation_id(reservation.id);
  client_.StartCall(reservation.host, &ControlClient::Stub::AsyncCancelReservation, request,
                    Clock::now() + kCancellationTimeout,
                    [](const absl::Status&, const proto::EmptyReply&) {});
}

void CloneProvisioner::AbandonCalls() {
  if (calls_.empty()) return;  // The cancellations of the last round must still reach their hosts.
  client_.CancelCalls();
  calls_.clear();
}

}  // namespace flockfork
