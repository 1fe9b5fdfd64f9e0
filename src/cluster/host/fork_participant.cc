// The calls that a participant serves. participant_loop.cc has its own thread.
#include "cluster/host/fork_participant.h"

#include <sys/eventfd.h>

#include <thread>

#include "base/pidfd.h"
#include "base/status.h"
#include "cluster/control/state_update.h"
#include "config/daemon_config.h"
#include "metrics/metrics.h"
#include "paging/pager.h"

namespace flockfork {
namespace {

// A clone's host starts to watch the store after this time without a call of the coordinator.
constexpr Duration kCoordinatorSilenceTimeout = 2500ms;
// A prepared standby that the record does not list within this time leaves.
constexpr Duration kStandbyListingTimeout = 5s;
constexpr char kMissingAttemptMessage[] = "its daemon has no process for the attempt";

}  // namespace

ForkParticipant::ForkParticipant(const ClusterContext& context, std::string fork_id)
    : context_(context),
      fork_id_(std::move(fork_id)),
      wake_event_(std::make_shared<UniqueFd>(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))),
      view_(std::make_shared<ForkView>([event = wake_event_] { eventfd_write(event->Get(), 1); })),
      allocation_(context.admission) {}

ForkParticipant::Pin ForkParticipant::AcquirePin() {
  const std::lock_guard lock(mutex_);
  if (is_retired_) return nullptr;
  ++pin_count_;
  return {this, [self = shared_from_this()](ForkParticipant*) {
            const std::lock_guard release_lock(self->mutex_);
            --self->pin_count_;
            self->Wake();
          }};
}

void ForkParticipant::Wake() { eventfd_write(wake_event_->Get(), 1); }

absl::Status ForkParticipant::CheckEpoch(uint64_t epoch) {
  const std::lock_guard lock(mutex_);
  if (epoch > highest_epoch_) min_reservation_id_ = 0;
  highest_epoch_ = std::max({highest_epoch_, epoch, view_->GetState()->record.epoch()});
  if (epoch == highest_epoch_) return absl::OkStatus();
  return absl::AbortedError(absl::StrFormat("epoch %d is superseded by %d", epoch, highest_epoch_));
}

absl::StatusOr<proto::ReserveCloneReply> ForkParticipant::ReserveClone(
    const proto::ReserveCloneRequest& request) {
  FF_RETURN_IF_ERROR(AddContext(context_.results.CheckDiskSpace(), "short of disk"));
  const uint64_t id = request.reservation_id();
  proto::ReserveCloneReply reply;
  std::optional<Reservation> replaced;
  std::promise<absl::Status> promise;
  std::unique_lock lock(mutex_);
  if (id < min_reservation_id_) return absl::AbortedError("the reservation is superseded");
  min_reservation_id_ = id;
  const bool is_repeated = reservation_ && reservation_->id == id;
  if (!is_repeated) {
    replaced = TakeReservation("reservation replaced");
    reservation_ = {.id = id,
                    .expiry_time = Clock::now() + std::chrono::milliseconds(request.lifetime_ms()),
                    .shell_status = promise.get_future()};
    image_memory_bytes_ = std::max(image_memory_bytes_, request.memory_bytes());
    const absl::Status admitted = allocation_.Resize(GetDemand());
    if (admitted.ok()) reply.set_clone_count(context_.admission.GetUsage().clone_count - 1);
    if (!admitted.ok() || reply.clone_count() > request.expected_clone_count()) {
      reservation_.reset();
      allocation_.ForceResize(GetDemand());
      GetMetrics().reservations_refused.Increment();
      FF_RETURN_IF_ERROR(admitted);
      return reply;
    }
  }
  reservation_->is_repeated = is_repeated;
  const std::shared_future<absl::Status> shell_status = reservation_->shell_status;
  lock.unlock();

  if (!is_repeated) promise.set_value(CreateShell(id));
  FF_RETURN_IF_ERROR(shell_status.get());
  reply.set_is_reserved(true);
  return reply;
}

absl::Status ForkParticipant::CreateShell(uint64_t reservation_id) {
  auto attempt = CloneAttempt::CreateShell(context_, fork_id_);
  const std::lock_guard lock(mutex_);
  if (!reservation_ || reservation_->id != reservation_id) {
    return absl::AbortedError("the reservation was cancelled");
  }
  if (!attempt.ok()) {
    reservation_.reset();
    return attempt.status();
  }
  reservation_->attempt = *std::move(attempt);
  return absl::OkStatus();
}

absl::Status ForkParticipant::RestoreClone(const proto::RestoreCloneRequest& request) {
  std::unique_lock lock(mutex_);
  if (!reservation_ || reservation_->id != request.reservation_id() ||
      reservation_->attempt == nullptr) {
    return absl::NotFoundError("the reservation has expired");
  }
  if (const std::shared_future<absl::Status> first = reservation_->restore_status; first.valid()) {
    lock.unlock();
    return first.get();
  }
  std::promise<absl::Status> promise;
  reservation_->restore_status = promise.get_future();
  absl::Status status = OpenImage(request.generation(), request.group());
  const Reservation reservation = *reservation_;
  lock.unlock();

  if (status.ok()) status = RestoreAttempt(reservation, request);
  promise.set_value(status);
  return status;
}

absl::Status ForkParticipant::RestoreAttempt(const Reservation& reservation,
                                             const proto::RestoreCloneRequest& request) {
  FF_RETURN_IF_ERROR(AddContext(
      reservation.attempt->Restore(GetImage(), request.resume_pages(), reservation.expiry_time),
      "restore failed"));
  const std::lock_guard lock(mutex_);
  if (!reservation_ || reservation_->attempt != reservation.attempt) {
    return absl::AbortedError("the reservation was cancelled");
  }
  reservation_->restored_revision = request.known_revision();
  if (!watch_start_time_) watch_start_time_ = Clock::now() + kCoordinatorSilenceTimeout;
  return absl::OkStatus();
}

absl::Status ForkParticipant::ReleaseClone(const proto::ReleaseCloneRequest& request) {
  FF_RETURN_IF_ERROR(StartAttempt(request));
  return ApplyStateUpdate(request.state_update());
}

absl::Status ForkParticipant::HandleHeartbeat(const proto::HeartbeatRequest& request) {
  if (FindAttempt(request.clone()) == nullptr) return absl::NotFoundError(kMissingAttemptMessage);
  return ApplyStateUpdate(request.state_update());
}

absl::Status ForkParticipant::ApplyStateUpdate(const proto::ForkStateUpdate& update) {
  const SharedForkState known = view_->GetState();
  if (update.revision() > known->revision) {
    FF_ASSIGN_OR_RETURN(ForkState state, DecodeStateUpdate(update, *known));
    ApplyState(std::move(state));
  }
  if (update.has_lease()) {
    const std::lock_guard lock(mutex_);
    watch_start_time_ = Clock::now() + kCoordinatorSilenceTimeout;
  }
  return absl::OkStatus();
}

absl::Status ForkParticipant::StartAttempt(const proto::ReleaseCloneRequest& request) {
  const std::lock_guard lock(mutex_);
  for (const auto& attempt : attempts_) {
    const MemberIdentity& identity = attempt->GetMember()->GetIdentity();
    if (identity.member_id == request.clone_id() && identity.attempt == request.attempt()) {
      return absl::OkStatus();
    }
  }
  if (!reservation_ || !reservation_->restored_revision ||
      request.assignment_revision() <= *reservation_->restored_revision) {
    return absl::NotFoundError(kMissingAttemptMessage);
  }

  view_->NoteExistence(request.assignment_revision());
  std::shared_ptr<CloneAttempt> attempt = std::move(reservation_->attempt);
  min_reservation_id_ = std::max(min_reservation_id_, reservation_->id + 1);
  reservation_.reset();
  const MemberIdentity identity{.fork_id = fork_id_,
                                .member_id = request.clone_id(),
                                .attempt = request.attempt(),
                                .clone_count = request.clone_count()};
  attempt->Release(
      std::make_shared<LocalMember>(context_, identity, image_->spec.stdout_is_result(), view_));
  attempts_.push_back(attempt);
  std::thread(&ForkParticipant::SuperviseAttempt, shared_from_this(), std::move(attempt)).detach();
  return absl::OkStatus();
}

void ForkParticipant::SuperviseAttempt(std::shared_ptr<CloneAttempt> attempt) {
  const Pin pin = AcquirePin();  // Not null, because attempts_ is not empty.
  attempt->Supervise();
  {
    const std::lock_guard lock(mutex_);
    attempts_.remove(attempt);
  }
  attempt.reset();
}

void ForkParticipant::CancelReservation(uint64_t reservation_id) {
  std::optional<Reservation> cancelled;
  const std::lock_guard lock(mutex_);
  min_reservation_id_ = std::max(min_reservation_id_, reservation_id + 1);
  if (!reservation_ || reservation_->id != reservation_id) return;
  cancelled = TakeReservation("reservation cancelled");
  allocation_.ForceResize(GetDemand());
}

void ForkParticipant::AbandonReservation(uint64_t reservation_id) {
  std::optional<Reservation> abandoned;
  const std::lock_guard lock(mutex_);
  if (!reservation_ || reservation_->id != reservation_id || reservation_->is_repeated) return;
  abandoned = TakeReservation("reservation cancelled");
  allocation_.ForceResize(GetDemand());
}

std::optional<ForkParticipant::Reservation> ForkParticipant::TakeReservation(const char* reason) {
  if (reservation_ && reservation_->attempt != nullptr) reservation_->attempt->Kill({reason});
  return std::exchange(reservation_, std::nullopt);
}

absl::Status ForkParticipant::PrepareStandby(const proto::PrepareStandbyRequest& request) {
  const std::lock_guard lock(mutex_);
  const auto previous_expiry_time =
      std::exchange(standby_expiry_time_, Clock::now() + kStandbyListingTimeout);
  if (!previous_expiry_time) is_standby_copy_on_disk_ = false;
  absl::Status status = OpenImage(request.generation(), request.group());
  if (absl::IsResourceExhausted(status) && !attempts_.empty()) {
    status = image_->generation->StartStandbyCopyOnDisk(context_.config.data_directory,
                                                        context_.config.min_free_disk_bytes);
    is_standby_copy_on_disk_ = status.ok();
    if (status.ok()) status = OpenImage(request.generation(), request.group());
  }
  if (!status.ok()) {
    standby_expiry_time_ = previous_expiry_time;
    return status;
  }
  view_->RequestWatch();
  return absl::OkStatus();
}

absl::Status ForkParticipant::OpenImage(const proto::GenerationSpec& spec,
                                        const proto::PageGroup& group) {
  image_memory_bytes_ = std::max(image_memory_bytes_, spec.memory_bytes());
  FF_RETURN_IF_ERROR(allocation_.Resize(GetDemand()));
  if (image_ == nullptr) {
    FF_ASSIGN_OR_RETURN(image_, OpenForkImage(context_.pager, spec, group, /*snapshot=*/nullptr));
  } else {
    UpdatePageGroup(group);
  }
  return absl::OkStatus();
}

void ForkParticipant::UpdatePageGroup(proto::PageGroup group) {
  // `group` can predate this host's standby role, and would then discard its copy.
  if (standby_expiry_time_) *group.add_servers() = context_.this_host;
  image_->generation->UpdateGroup(ToPeerGroup(group));
}

Resources ForkParticipant::GetDemand() const {
  const auto clone_count = static_cast<uint32_t>(attempts_.size() + reservation_.has_value());
  const bool is_standby = standby_expiry_time_.has_value();
  // The snapshot shares the parent's memory, which no clone may be promised.
  if (call_time_ && image_ != nullptr) return {image_memory_bytes_, 0, 1};
  if (clone_count == 0 && !is_standby) return {};
  const uint32_t copy_count =
      (clone_count > 0 ? 1 : 0) + (is_standby && !is_standby_copy_on_disk_ ? 1 : 0);
  return {Pager::EstimateMemory(image_memory_bytes_, copy_count), clone_count, 1};
}

void ForkParticipant::AdoptFork(CommittedFork fork) {
  view_->ApplyState(std::move(fork.state));
  const std::lock_guard lock(mutex_);
  image_ = std::move(fork.image);
  image_memory_bytes_ = image_->spec.memory_bytes();
  namespace_hold_ = std::move(fork.namespace_hold);
  call_time_ = fork.call_time;
  first_step_boost_.emplace(kCoordinatorNiceValue);
  view_->RequestWatch();
  allocation_.ForceResize(GetDemand());
  Wake();
}

void ForkParticipant::AttachParent(pid_t pid, UniqueFd pidfd, const MemberIdentity& identity) {
  const std::lock_guard lock(mutex_);
  if (parent_) return;
  parent_ = {pid, std::move(pidfd),
             std::make_shared<LocalMember>(context_, identity, /*stdout_is_result=*/false, view_)};
  view_->RequestWatch();
}

void ForkParticipant::CloseParent() {
  const std::lock_guard lock(mutex_);
  if (parent_ && !parent_->outcome) parent_->outcome = AttemptOutcome{};
  Wake();
}

std::shared_ptr<const ForkImage> ForkParticipant::GetImage() const {
  const std::lock_guard lock(mutex_);
  return image_;
}

std::shared_ptr<LocalMember> ForkParticipant::FindMemberByPid(pid_t pid) const {
  const std::lock_guard lock(mutex_);
  // A member is listed until its exit is recorded, and by then any process can have its PID.
  if (parent_ && parent_->pid == pid && !HasProcessExited(parent_->pidfd.Get())) {
    return parent_->member;
  }
  for (const auto& attempt : attempts_) {
    if (attempt->GetPid() == pid && attempt->ContainsProcess(pid)) return attempt->GetMember();
  }
  return nullptr;
}

std::shared_ptr<LocalMember> ForkParticipant::FindMember(const proto::MemberAttempt& member) const {
  if (member.member_id() != kParentId) {
    const std::shared_ptr<CloneAttempt> attempt = FindAttempt(member);
    return attempt ? attempt->GetMember() : nullptr;
  }
  const std::lock_guard lock(mutex_);
  return parent_ && !parent_->member->GetIdentity().is_recovered ? parent_->member : nullptr;
}

std::shared_ptr<CloneAttempt> ForkParticipant::FindAttempt(
    const proto::MemberAttempt& clone) const {
  const std::lock_guard lock(mutex_);
  for (const auto& attempt : attempts_) {
    const MemberIdentity& identity = attempt->GetMember()->GetIdentity();
    if (identity.member_id == clone.member_id() && identity.attempt == clone.attempt())
      return attempt;
  }
  return nullptr;
}

std::shared_ptr<CloneAttempt> ForkParticipant::FindEnclosingAttempt(pid_t pid) const {
  const std::lock_guard lock(mutex_);
  for (const auto& attempt : attempts_) {
    if (attempt->ContainsProcess(pid)) return attempt;
  }
  return nullptr;
}

}  // namespace flockfork
