#include "tasks/clone_preemptor.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/thread_start.h"

namespace flockfork {
namespace {

constexpr Duration kPollInterval = 100ms;
// A frozen clone cannot move to a free host, which costs more than the repetition of a short task.
constexpr Duration kMinFrozenTaskAge = 5s;
// The same holds for any task once the other fork has run this long.
constexpr Duration kMaxFreezeDuration = 5min;
// The queue can grant the cores to the next preempting fork within this time.
constexpr Duration kThawDelay = 1s;

}  // namespace

void ClonePreemptor::PreemptClone(const PreemptionRequest& request) {
  const TimePoint now = Clock::now();
  absl::ReleasableMutexLock lock(&mutex_);
  if (state_) {
    if (state_->may_freeze) state_->reason = request.reason;
    state_->deadline = std::min(state_->deadline, now + request.grace_period);
    state_->may_freeze &= request.may_freeze;
    state_->last_request_time = now;
    return;
  }
  state_ = {request.reason, now + request.grace_period, request.may_freeze, now};
  lock.Release();
  const auto start_thread = [this] {
    std::thread(&ClonePreemptor::RunPreemption, shared_from_this()).detach();
  };
  if (!TryStartThread(start_thread).ok()) KillClone();
}

bool ClonePreemptor::IsPreempting() {
  const absl::MutexLock lock(&mutex_);
  return state_.has_value() && !IsObsolete();
}

ClonePreemptor::State ClonePreemptor::GetState() {
  const absl::MutexLock lock(&mutex_);
  return state_.value_or(State());
}

void ClonePreemptor::RunPreemption() {
  const std::shared_ptr<TaskWorker> worker = worker_.lock();
  if (worker == nullptr) return;
  worker->StopClaims();
  while (Clock::now() < GetState().deadline &&
         !worker->WaitUntilIdle(std::min(GetState().deadline, Clock::now() + kPollInterval))) {
  }
  if (!FreezeUntilThaw(*worker)) {
    worker->CloseStream();
    return KillClone();
  }
  worker->ResumeClaims();
  while (absl::IsUnavailable(RecordFrozenState(/*is_frozen=*/false))) {
  }
  const absl::MutexLock lock(&mutex_);
  state_.reset();
}

bool ClonePreemptor::FreezeUntilThaw(TaskWorker& worker) {
  std::shared_ptr<CloneAttempt> attempt = attempt_.lock();
  if (attempt == nullptr || !GetState().may_freeze ||
      worker.GetOldestTaskAge() < kMinFrozenTaskAge ||
      !attempt->GetFreezer().TryFreeze(attempt->MeasureUsage().peak_memory_bytes())) {
    return false;
  }
  const std::string fork_id = attempt->GetMember()->GetIdentity().fork_id;
  attempt.reset();  // Its end releases the host's resources.
  spdlog::info("fork_id={} freezes its clone, because {}", fork_id, GetState().reason);
  if (!RecordFrozenState(/*is_frozen=*/true).ok() || !WaitForThaw(worker)) return false;
  spdlog::info("fork_id={} thaws its clone", fork_id);
  return true;
}

bool ClonePreemptor::WaitForThaw(TaskWorker& worker) {
  const TimePoint deadline = Clock::now() + kMaxFreezeDuration;
  TimePoint last_busy_time = Clock::now();
  // The clone becomes idle once other clones have repeated its tasks.
  while (Clock::now() < deadline && !worker.WaitUntilIdle(Clock::now() + kPollInterval)) {
    const std::shared_ptr<CloneAttempt> attempt = attempt_.lock();
    const State state = GetState();
    if (attempt == nullptr || !state.may_freeze) return false;
    CloneFreezer& freezer = attempt->GetFreezer();
    if (!freezer.CanThaw()) last_busy_time = Clock::now();
    const TimePoint thaw_time = std::max(last_busy_time, state.last_request_time) + kThawDelay;
    if (Clock::now() >= thaw_time && freezer.TryThaw()) return true;
    freezer.StopNewProcesses();
  }
  return false;
}

absl::Status ClonePreemptor::RecordFrozenState(bool is_frozen) const {
  std::shared_ptr<CloneAttempt> attempt = attempt_.lock();
  if (attempt == nullptr) return absl::CancelledError("the attempt has ended");
  const std::shared_ptr<LocalMember> member = std::exchange(attempt, nullptr)->GetMember();
  const auto set_flag = [&](const proto::ForkRecord& /*fork*/, proto::MemberRecord& record) {
    if (HasAttemptEnded(record, member->GetIdentity().attempt)) return false;
    record.set_is_frozen(is_frozen);
    return true;
  };
  return member->UpdateRecord(set_flag, GetStoreDeadline());
}

void ClonePreemptor::KillClone() {
  const std::shared_ptr<CloneAttempt> attempt = attempt_.lock();
  if (attempt == nullptr) return;
  const std::string reason = GetState().reason;
  spdlog::info("fork_id={} suspends its clone, because {}",
               attempt->GetMember()->GetIdentity().fork_id, reason);
  attempt->Kill({.failure_reason = reason, .is_suspension = true});
}

}  // namespace flockfork
