#include "cluster/coordinator/coordinator_driver.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "cluster/coordinator/coordinator.h"
#include "cluster/coordinator/pool_coordinator_io.h"
#include "cluster/coordinator/takeover_monitor.h"
#include "cluster/member/memory_servers.h"
#include "cluster/placement/live_placement.h"
#include "config/daemon_config.h"
#include "store/host_directory.h"
#include "store/host_registry.h"
#include "store/takeover_revocation.h"

namespace flockfork {
namespace {

constexpr Duration kRevocationTimeout = 60s;

bool NeedsCoordinator(const ForkState& state) {
  return !state.is_removed && state.record.phase() == proto::ForkRecord::COMMITTED;
}

}  // namespace

CoordinatorDriver::CoordinatorDriver(const ClusterContext& context, const std::string& fork_id,
                                     std::shared_ptr<const ForkImage> image,
                                     std::shared_ptr<ForkView> view,
                                     std::optional<TimePoint> call_time)
    : context_(context),
      image_(std::move(image)),
      view_(std::move(view)),
      call_time_(call_time),
      io_(std::make_unique<PoolCoordinatorIo>(context, fork_id, image_, view_)),
      thread_(std::bind_front(&CoordinatorDriver::RunStateMachines, this)) {}

CoordinatorDriver::~CoordinatorDriver() {
  thread_.request_stop();
  io_->RequestPoll();
  thread_.join();
  const uint64_t epoch = io_->GetLastTakeoverEpoch();
  const SharedForkState state = view_->GetState();
  if (!NeedsCoordinator(*state) || epoch < state->record.epoch()) return;
  // This host leaves the fork before it has seen the outcome of its takeover. The coordinator key
  // would stay under its lease, so that neither another host nor the janitor would act.
  RevokeTakeover(context_.forks, state->record.fork_id(), context_.this_host, epoch,
                 Clock::now() + kRevocationTimeout)
      .IgnoreError();
}

// Only the parent's host knows that it is running and has the snapshot.
TimePoint CoordinatorDriver::RecordSnapshotState(const ForkState& state) {
  if (!IsSameHost(state.record.parent_host(), context_.this_host)) return TimePoint::max();
  const bool has_snapshot = !image_->has_snapshot_exited();
  const std::string& fork_id = state.record.fork_id();
  if (context_.registry.HasLease() && IsParentListingOutdated(state.record, has_snapshot)) {
    const auto update_listing = [&](proto::ForkRecord& record) {
      return UpdateParentListing(record, has_snapshot);
    };
    context_.forks.UpdateRecord(fork_id, update_listing, Clock::now() + 1s).IgnoreError();
  }
  if (MustEndPreemption(state.record, has_snapshot)) {
    const auto end_preemption = [&](proto::ForkRecord& record) {
      if (!MustEndPreemption(record, has_snapshot)) return false;
      record.set_is_preemptible(false);
      return true;
    };
    if (context_.forks.UpdateRecord(fork_id, end_preemption, Clock::now() + 1s).ok()) {
      spdlog::warn("fork_id={} is no longer preemptible, because its snapshot has ended", fork_id);
    }
  }
  return Clock::now() + kCoordinatorPollInterval;
}

void CoordinatorDriver::NotifyStateChange() { io_->RequestPoll(); }

void CoordinatorDriver::RunStateMachines(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "ff-coordinator");
  TakeoverMonitor takeover_monitor(context_.this_host, *io_);
  while (!stop_token.stop_requested()) {
    const SharedForkState state = view_->GetState();
    if (IsCoordinator(*state)) {
      CoordinateEpoch(state->record, takeover_monitor, stop_token);
    } else if (NeedsCoordinator(*state)) {
      const TimePoint check_time = RecordSnapshotState(*state);
      io_->WaitForEvents(std::min(check_time, takeover_monitor.Poll(*state, Clock::now())));
    } else {
      io_->WaitForEvents(TimePoint::max());
    }
  }
}

void CoordinatorDriver::CoordinateEpoch(const proto::ForkRecord& record,
                                        TakeoverMonitor& takeover_monitor,
                                        const std::stop_token& stop_token) {
  io_->ResetOperations(record.epoch());
  const HostDirectory::Subscription subscription =
      context_.hosts.SubscribeToChanges([this] { io_->RequestPoll(); });
  Coordinator coordinator({.this_host = context_.this_host,
                           .placement = MakePlacementRequest(context_, *image_, record),
                           .is_standby_enabled = context_.config.is_standby_enabled,
                           .restart_timeout = context_.config.restart_timeout,
                           .call_time = record.epoch() == 1 ? call_time_ : std::nullopt},
                          *io_, takeover_monitor.StopMonitoring());
  while (!stop_token.stop_requested()) {
    const SharedForkState state = view_->GetState();
    if (!IsCoordinator(*state) || state->record.epoch() != record.epoch()) break;
    RecordSnapshotState(*state);
    io_->WaitForEvents(coordinator.Poll(*state, Clock::now()));
  }
  io_->ResetOperations(/*epoch=*/0);
}

bool CoordinatorDriver::IsCoordinator(const ForkState& state) const {
  return NeedsCoordinator(state) && state.has_coordinator &&
         IsSameHost(state.record.coordinator(), context_.this_host);
}

}  // namespace flockfork
