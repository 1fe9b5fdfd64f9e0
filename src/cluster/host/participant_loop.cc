// How a ForkParticipant follows the fork's records.
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include "cluster/guest_process.h"
#include "cluster/host/fork_participant.h"

namespace flockfork {
namespace {

constexpr int kStepIntervalMs = 200;
constexpr int kBoostedStepIntervalMs = 20;

bool HasEnded(const ForkState& state) {
  return state.is_removed || state.record.phase() == proto::ForkRecord::ABORTED ||
         state.record.phase() == proto::ForkRecord::FINISHED;
}

}  // namespace

void ForkParticipant::Run() {
  while (true) {
    UpdateWatch();
    Coordinate(*view_->GetState());
    EndPriorityBoosts();
    RecordParentProgress();
    const SharedForkState state = view_->GetState();
    RecordCompleteCopy(*state);
    if (TryRetire(*state)) break;
    WaitForEvent();
  }
  coordinator_.reset();
  watch_.reset();
}

void ForkParticipant::WaitForEvent() {
  std::unique_lock lock(mutex_);
  std::array<pollfd, 2> events{
      {{.fd = wake_event_->Get(), .events = POLLIN},
       {.fd = parent_ && !parent_->outcome ? parent_->pidfd.Get() : -1, .events = POLLIN}}};
  const bool has_timed_duties = image_ != nullptr || reservation_ || parent_;
  const bool is_boosted = std::ranges::any_of(attempts_, &CloneAttempt::IsPriorityBoosted);
  lock.unlock();
  const int timeout_ms = is_boosted ? kBoostedStepIntervalMs : kStepIntervalMs;
  poll(events.data(), events.size(), has_timed_duties ? timeout_ms : -1);
  eventfd_t wake_count = 0;
  eventfd_read(wake_event_->Get(), &wake_count);

  lock.lock();
  if (events[1].revents != 0 && parent_ && !parent_->outcome) {
    parent_->outcome = {DescribeWaitStatus(ReadExitStatus(parent_->pid, events[1].fd).value_or(0)),
                        /*is_retriable=*/false};
  }
}

void ForkParticipant::UpdateWatch() {
  std::unique_lock lock(mutex_);
  const bool needs_watch =
      view_->IsWatchRequested() || (watch_start_time_ && Clock::now() >= *watch_start_time_);
  lock.unlock();
  if (!needs_watch) {
    watch_.reset();
  } else if (watch_ == nullptr) {
    watch_ =
        context_.forks.WatchFork(fork_id_, std::bind_front(&ForkParticipant::ApplyState, this));
  }
}

void ForkParticipant::EndPriorityBoosts() {
  const std::lock_guard lock(mutex_);
  if (coordinator_ != nullptr || view_->GetState()->record.epoch() > 1) first_step_boost_.reset();
  for (const auto& attempt : attempts_) attempt->EndPriorityBoostIfDue();
}

// Runs on the thread that brings `update`, so that fencing never waits for the coordinator's step.
void ForkParticipant::ApplyState(ForkState update) {
  view_->ApplyState(std::move(update));
  const std::lock_guard lock(mutex_);
  const SharedForkState state = view_->GetState();
  for (const auto& attempt : attempts_) {
    const MemberIdentity& identity = attempt->GetMember()->GetIdentity();
    if (state->is_removed ||
        (state->IsCommitted() &&
         IsFenced(state->record, state->members[identity.member_id], identity.attempt))) {
      attempt->Kill({kKilledReason});
    }
  }
  if (image_ != nullptr && state->record.phase() == proto::ForkRecord::COMMITTED) {
    proto::PageGroup group = GetPageGroup(*state);
    if (reservation_ || !attempts_.empty()) *group.add_receivers() = context_.this_host;
    UpdatePageGroup(std::move(group));
  }
  Wake();
}

void ForkParticipant::RecordParentProgress() {
  std::unique_lock lock(mutex_);
  if (!parent_) return;
  const std::shared_ptr<LocalMember> member = parent_->member;
  const std::optional<AttemptOutcome> outcome = parent_->outcome;
  lock.unlock();
  if (absl::IsUnavailable(member->RecordCollectedResults()) || !outcome) return;
  if (absl::IsUnavailable(member->EndForkIfTemporary())) return;
  const auto end_parent = [&](const proto::ForkRecord& fork, proto::MemberRecord& parent) {
    if (parent.has_exited()) return false;
    EndAttempt(fork, *outcome, GetUnixMicroseconds(), parent);
    return true;
  };
  if (absl::IsUnavailable(
          context_.forks.UpdateMember(fork_id_, kParentId, end_parent, Clock::now() + 1s)
              .status())) {
    return;
  }
  lock.lock();
  parent_.reset();
}

void ForkParticipant::RecordCompleteCopy(const ForkState& state) {
  const auto is_due = [this](const proto::ForkRecord& record) {
    return record.phase() == proto::ForkRecord::COMMITTED &&
           IsListedServer(record, context_.this_host) &&
           !HasCompleteCopy(record, context_.this_host);
  };
  const auto image = GetImage();
  if (image == nullptr || !is_due(state.record) || !image->generation->IsComplete()) return;
  const auto add_this_host = [&](proto::ForkRecord& record) {
    if (!is_due(record)) return false;
    record.add_complete_server_names(context_.this_host.name());
    return true;
  };
  context_.forks.UpdateRecord(fork_id_, add_this_host, Clock::now() + 1s).IgnoreError();
}

void ForkParticipant::Coordinate(const ForkState& state) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const ForkImage> image = image_;
  const std::optional<TimePoint> call_time = state.record.epoch() == 1 ? call_time_ : std::nullopt;
  lock.unlock();

  const bool is_active = image != nullptr && state.IsCommitted() && !HasEnded(state);
  if (!is_active || !state.has_coordinator ||
      !IsSameHost(state.record.coordinator(), context_.this_host)) {
    coordinator_.reset();
    if (is_active) succession_.RunStep(state);
    return;
  }
  if (coordinator_ == nullptr || coordinator_->GetEpoch() != state.record.epoch()) {
    coordinator_ = std::make_unique<Coordinator>(context_, image, *view_, state.record, call_time,
                                                 succession_.TakeSilences(), [this] { Wake(); });
  }
  coordinator_->RunStep();
}

// Gives up the roles that have ended, and returns true if none is left.
bool ForkParticipant::TryRetire(const ForkState& state) {
  // Destroyed in reverse order after the lock is released, since that waits for processes.
  std::shared_ptr<void> namespace_hold;
  std::shared_ptr<const ForkImage> image;
  std::optional<Reservation> expired;
  const std::lock_guard lock(mutex_);

  const TimePoint now = Clock::now();
  const bool has_ended = HasEnded(state);
  if (reservation_ && (has_ended || now >= reservation_->expiry_time)) {
    expired = TakeReservation("reservation expired");
  }
  const bool is_server = !has_ended && IsListedServer(state.record, context_.this_host);
  if (standby_expiry_time_ && (has_ended || (!is_server && now >= *standby_expiry_time_))) {
    standby_expiry_time_.reset();
  }

  const bool is_coordinator = !has_ended && state.has_coordinator &&
                              IsSameHost(state.record.coordinator(), context_.this_host);
  const bool needs_image = pin_count_ > 0 || reservation_ || !attempts_.empty() ||
                           standby_expiry_time_ || is_coordinator || (call_time_ && !has_ended);
  if (!needs_image) {
    image = std::move(image_);
    namespace_hold = std::move(namespace_hold_);
  }
  allocation_.ForceResize(GetDemand());
  is_retired_ = !needs_image && !parent_;
  return is_retired_;
}

}  // namespace flockfork
