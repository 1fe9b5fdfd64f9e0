#include "cluster/host/fork_participant.h"

#include "base/status.h"
#include "cluster/control/state_update.h"

namespace flockfork {
namespace {

// A clone's host starts to watch the store after this time without a call of the coordinator.
constexpr Duration kCoordinatorSilenceTimeout = 2500ms;
constexpr Duration kHelperPollInterval = 100ms;
constexpr char kMissingAttemptMessage[] = "its daemon has no process for the attempt";

}  // namespace

ForkParticipant::ForkParticipant(const ClusterContext& context, std::string fork_id)
    : context_(context),
      fork_id_(std::move(fork_id)),
      wake_event_(std::make_shared<WakeEvent>()),
      view_(std::make_shared<ForkView>([event = wake_event_] { event->Notify(); })) {}

ForkParticipant::Reference ForkParticipant::AcquireReference() {
  const absl::MutexLock lock(&mutex_);
  if (is_ending_) return nullptr;
  ++reference_count_;
  return {this, [self = shared_from_this()](ForkParticipant*) {
            const absl::MutexLock release_lock(&self->mutex_);
            --self->reference_count_;
            self->wake_event_->Notify();
          }};
}

void ForkParticipant::RunUntilEnd() {
  std::unique_ptr<ForkWatch> watch;
  while (true) {
    const SharedForkState state = view_->GetState();
    UpdateCoordinatorDriver(*state);
    const TimePoint watch_start_time = GetWatchStartTime();
    if (Clock::now() < watch_start_time) {
      watch.reset();
    } else if (watch == nullptr) {
      watch =
          context_.forks.WatchFork(fork_id_, std::bind_front(&ForkParticipant::ApplyState, this));
    }
    if (IsOnlyHelpingColdHost(*state)) {
      wake_event_->WaitUntil(Clock::now() + kHelperPollInterval);
      continue;
    }
    if (ReleaseEndedRoles(*state)) break;
    wake_event_->WaitUntil(watch == nullptr ? watch_start_time : TimePoint::max());
  }
  // A step in progress can hold the generation, which the next participant opens again.
  reservation_.StopThread();
  standby_.StopThread();
  image_.StopThread();
}

TimePoint ForkParticipant::GetWatchStartTime() const {
  const absl::MutexLock lock(&mutex_);
  return view_->IsWatchRequested() ? TimePoint::min()
                                   : watch_start_time_.value_or(TimePoint::max());
}

// Every host that has the image of a running fork either coordinates it or is ready to take over.
void ForkParticipant::UpdateCoordinatorDriver(const ForkState& state) {
  std::unique_ptr<CoordinatorDriver> ended_driver;  // Destroyed after the lock is released.
  const absl::MutexLock lock(&mutex_);
  if (!state.IsCommitted() || state.HasEnded()) {
    ended_driver = std::move(coordinator_driver_);
  } else if (auto image = image_.GetImage(); image != nullptr && coordinator_driver_ == nullptr) {
    coordinator_driver_ = std::make_unique<CoordinatorDriver>(context_, fork_id_, std::move(image),
                                                              view_, call_time_);
  }
}

// A warm host's clone can end long before a cold host has copied the image from that host.
bool ForkParticipant::IsOnlyHelpingColdHost(const ForkState& state) const {
  const auto image = image_.GetImage();
  return image != nullptr && !state.HasEnded() && allocation_.GetUsage().clone_count == 0 &&
         image->generation->IsHelpingColdHost();
}

// Returns true if no role is left.
bool ForkParticipant::ReleaseEndedRoles(const ForkState& state) {
  // Destroyed in reverse order after the lock is released, since that waits for threads.
  std::unique_ptr<ParentMember> parent;
  std::shared_ptr<void> namespace_hold;
  std::shared_ptr<const ForkImage> image;
  std::unique_ptr<CoordinatorDriver> driver;
  absl::ReleasableMutexLock lock(&mutex_);

  if (parent_ != nullptr && parent_->HasEnded()) parent = std::move(parent_);
  const ForkUsage usage = allocation_.GetUsage();
  const bool is_coordinator =
      state.has_coordinator && IsSameHost(state.record.coordinator(), context_.this_host);
  if (reference_count_ > 0 || usage.clone_count > 0 || usage.IsStandby() ||
      (!state.HasEnded() && (is_coordinator || usage.has_snapshot))) {
    return false;
  }
  driver = std::move(coordinator_driver_);
  image = image_.ExchangeImage(nullptr);
  namespace_hold = std::move(namespace_hold_);
  const bool is_ending = is_ending_ = parent_ == nullptr;
  lock.Release();

  if (usage.has_snapshot) {
    allocation_.ForceUpdateUsage([](ForkUsage& current) { current.has_snapshot = false; });
  }
  return is_ending;
}

absl::Status ForkParticipant::CheckEpoch(uint64_t epoch) {
  const absl::MutexLock lock(&mutex_);
  if (epoch > highest_epoch_) reservation_.NotifyNewEpoch();
  highest_epoch_ = std::max({highest_epoch_, epoch, view_->GetState()->record.epoch()});
  if (epoch == highest_epoch_) return absl::OkStatus();
  return absl::AbortedError(absl::StrFormat("epoch %d is superseded by %d", epoch, highest_epoch_));
}

absl::Status ForkParticipant::RestoreClone(const proto::RestoreCloneRequest& request) {
  FF_RETURN_IF_ERROR(reservation_.RestoreClone(request));
  const absl::MutexLock lock(&mutex_);
  if (!watch_start_time_) watch_start_time_ = Clock::now() + kCoordinatorSilenceTimeout;
  return absl::OkStatus();
}

absl::Status ForkParticipant::ReleaseClone(const proto::ReleaseCloneRequest& request) {
  // An older state of an elastic fork lacks the clone. Otherwise the clone need not wait for it.
  if (request.is_elastic()) FF_RETURN_IF_ERROR(ApplyStateUpdate(request.state_update()));
  FF_RETURN_IF_ERROR(StartAttempt(request));
  return ApplyStateUpdate(request.state_update());
}

absl::Status ForkParticipant::StartAttempt(const proto::ReleaseCloneRequest& request) {
  const absl::MutexLock release_lock(&release_mutex_);
  if (attempts_.FindAttempt(request.clone_id(), request.attempt())) return absl::OkStatus();
  auto attempt = reservation_.TakeRestoredAttempt(request.assignment_revision());
  if (attempt == nullptr) return absl::NotFoundError(kMissingAttemptMessage);

  view_->RecordExistence(request.assignment_revision());
  const MemberIdentity identity{.fork_id = fork_id_,
                                .member_id = request.clone_id(),
                                .attempt = request.attempt(),
                                .clone_count = request.clone_count(),
                                .is_elastic = request.is_elastic()};
  auto member = std::make_shared<LocalMember>(context_, identity,
                                              image_.GetImage()->spec.stdout_is_result(), view_);
  attempts_.StartAttempt(std::move(attempt), std::move(member), AcquireReference());
  return absl::OkStatus();
}

absl::Status ForkParticipant::HandleHeartbeat(const proto::HeartbeatRequest& request) {
  if (!attempts_.FindAttempt(request.clone().member_id(), request.clone().attempt())) {
    return absl::NotFoundError(kMissingAttemptMessage);
  }
  return ApplyStateUpdate(request.state_update());
}

absl::Status ForkParticipant::ApplyStateUpdate(const proto::ForkStateUpdate& update) {
  const SharedForkState known = view_->GetState();
  if (update.revision() > known->revision) {
    FF_ASSIGN_OR_RETURN(ForkState state, DecodeStateUpdate(update, *known));
    ApplyState(std::move(state));
  }
  if (update.has_lease()) {
    const absl::MutexLock lock(&mutex_);
    watch_start_time_ = Clock::now() + kCoordinatorSilenceTimeout;
  }
  return absl::OkStatus();
}

// Runs on the thread that brings `update`, so that fencing waits for no role. That can be the etcd
// watcher, which all forks share, so nothing here blocks.
void ForkParticipant::ApplyState(ForkState update) {
  view_->ApplyState(std::move(update));
  const SharedForkState state = view_->GetState();
  attempts_.KillFencedAttempts(*state);
  image_.NotifyStateChange();
  standby_.NotifyStateChange(*state);
  reservation_.NotifyStateChange(*state);
  const absl::MutexLock lock(&mutex_);
  if (coordinator_driver_ != nullptr) coordinator_driver_->NotifyStateChange();
  wake_event_->Notify();
}

void ForkParticipant::AdoptFork(CommittedFork fork) {
  {
    const absl::MutexLock lock(&mutex_);
    image_.ExchangeImage(fork.image);
    namespace_hold_ = std::move(fork.namespace_hold);
    call_time_ = fork.call_time;
  }
  ApplyState(std::move(fork.state));
  view_->RequestWatch();
  // Last, so that the release of the clones does not wait for cache eviction.
  allocation_.ForceUpdateUsage([&](ForkUsage& usage) {
    usage.demand.image_bytes = fork.image->spec.memory_bytes();
    usage.has_snapshot = true;
  });
}

void ForkParticipant::AttachParent(const GuestProcess& process, const MemberIdentity& identity) {
  const absl::MutexLock lock(&mutex_);
  if (parent_ != nullptr) return;
  parent_ = std::make_unique<ParentMember>(context_, process, identity, view_,
                                           [this] { wake_event_->Notify(); });
  view_->RequestWatch();
}

void ForkParticipant::CloseParent() {
  const absl::MutexLock lock(&mutex_);
  if (parent_ != nullptr) parent_->CloseHandle();
}

void ForkParticipant::RecordLaunchFailure(std::string abort_reason) {
  const absl::MutexLock lock(&mutex_);
  abort_reason_ = std::move(abort_reason);
}

std::optional<std::string> ForkParticipant::GetLaunchFailure() const {
  const absl::MutexLock lock(&mutex_);
  return abort_reason_;
}

void ForkParticipant::RecordParentExitStatus(const GuestProcess& process, int exit_status) {
  const absl::MutexLock lock(&mutex_);
  if (parent_ != nullptr && process.MayActAs(parent_->GetProcess())) {
    parent_->RecordExitStatus(exit_status);
  }
}

bool ForkParticipant::HasUnreadResult() const {
  if (const absl::MutexLock lock(&mutex_); parent_ == nullptr) return false;
  const SharedForkState state = view_->GetState();
  if (!state->IsCommitted() || state->is_removed) return false;
  const auto& read_clone_ids = state->members[kParentId].read_clone_ids();
  for (uint32_t clone_id = 1; clone_id < state->members.size(); ++clone_id) {
    const proto::MemberRecord& clone = state->members[clone_id];
    if (clone.has_result() && !clone.result().is_collected() &&
        std::ranges::count(read_clone_ids, clone_id) == 0) {
      return true;
    }
  }
  return FindRunningClone(*state).has_value();  // The view can predate its commit.
}

std::shared_ptr<LocalMember> ForkParticipant::FindMemberByProcess(
    const GuestProcess& process) const {
  {
    const absl::MutexLock lock(&mutex_);
    if (parent_ != nullptr && process.MayActAs(parent_->GetProcess())) {
      return parent_->GetMember();
    }
  }
  const auto attempt = attempts_.FindEnclosingAttempt(process.ListNamespaces());
  return attempt && attempt->GetProcess().IsSameProcess(process) ? attempt->GetMember() : nullptr;
}

std::shared_ptr<LocalMember> ForkParticipant::FindMember(const proto::MemberAttempt& member) const {
  if (member.member_id() != kParentId) {
    const auto attempt = attempts_.FindAttempt(member.member_id(), member.attempt());
    return attempt ? attempt->GetMember() : nullptr;
  }
  const absl::MutexLock lock(&mutex_);
  if (parent_ == nullptr || parent_->GetMember()->GetIdentity().is_recovered) return nullptr;
  return parent_->GetMember();
}

}  // namespace flockfork
