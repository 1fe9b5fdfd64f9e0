#include "jobs/queue_controller.h"

#include <algorithm>

namespace flockfork {

void QueueController::StartQueue(TimePoint now) {
  attempt_time_ = first_attempt_time_ = daemon_down_time_ = now;
}

TimePoint QueueController::Poll(TimePoint now) {
  if (is_stopped_) return TimePoint::max();
  if (is_released_ && (is_closed_ || ledger_.HasPendingTask())) {
    is_released_ = false;
    StartQueue(now);
  }
  if (now >= attempt_time_) OpenQueue();
  if (is_attached_ && !is_sending_) SendNextMessage();
  return attempt_time_;
}

std::optional<uint64_t> QueueController::GetGeneration() const {
  return is_attached_ ? std::optional(generation_) : std::nullopt;
}

std::optional<uint64_t> QueueController::AcceptOutput(uint64_t generation, uint64_t queue_index,
                                                      uint32_t clone_id) {
  // The next queue runs the task again, and gives its number to another.
  if (generation != GetGeneration()) return std::nullopt;
  max_clone_id_ = std::max(max_clone_id_, clone_id);
  return ledger_.RemoveTask(queue_index);
}

void QueueController::HandleResult(uint64_t generation, const QueueResult& result, TimePoint now) {
  if (is_stopped_ || generation != GetGeneration() || result.status.ok()) return;
  if (!result.is_lost) return RecordError(result.status);
  is_attached_ = is_sending_ = has_sent_end_ = false;
  ledger_.ResetQueue();
  io_.DropQueue(/*was_lost=*/true);
  StartQueue(now);
}

void QueueController::ReleaseQueue() {
  is_attached_ = false;
  is_released_ = true;
  released_fork_id_ = fork_id_;
  ledger_.ResetQueue();
  io_.DropQueue(/*was_lost=*/false);
}

void QueueController::OpenQueue() {
  attempt_time_ = TimePoint::max();
  ++generation_;
  io_.OpenQueue([this](const QueueResult& result, TimePoint now) {
    if (is_stopped_) return;
    if (result.is_lost || result.has_timed_out) {
      has_temporary_error_ = true;
      daemon_down_time_ = now;
    }
    if (!result.status.ok()) return RetryAttempt(result.status, now);
    fork_id_.empty() ? ForkProgram() : CheckPreviousFork();
  });
}

// WatchFork misses a kill that arrives while the daemon is down.
void QueueController::CheckPreviousFork() {
  io_.CheckFork(fork_id_, [this](const absl::Status& status, TimePoint now) {
    if (is_stopped_) return;
    if (absl::IsUnavailable(status)) return RetryAttempt(status, now);
    const bool is_removed = absl::IsNotFound(status) && fork_id_ != released_fork_id_;
    if (absl::IsCancelled(status) || is_removed) return RecordError(status);
    ForkProgram();
  });
}

void QueueController::ForkProgram() {
  const auto on_finish = [this](const absl::StatusOr<std::string>& fork_id, TimePoint now) {
    if (is_stopped_) return;  // The fork ends with its queue.
    // The host of a stored image can be lost during the call, and another has a replica.
    has_temporary_error_ |= absl::IsUnavailable(fork_id.status());
    if (!fork_id.ok()) return RetryAttempt(fork_id.status(), now);
    fork_id_ = *fork_id;
    WatchFork();
    AttachFork();
  };
  io_.ForkProgram(/*is_replacement=*/!fork_id_.empty(), on_finish);
}

void QueueController::AttachFork() {
  io_.AttachFork(fork_id_, [this](const QueueResult& result, TimePoint now) {
    if (is_stopped_) return;
    if (result.has_timed_out) return AttachFork();  // The call waits for etcd.
    if (!result.status.ok() && !result.is_lost) return RetryAttempt(result.status, now);
    has_started_ = is_attached_ = true;
    HandleResult(generation_, result, now);
  });
}

void QueueController::RetryAttempt(const absl::Status& error, TimePoint now) {
  io_.DropQueue(/*was_lost=*/false);
  // A daemon that has just started can still refuse a fork.
  TimePoint deadline = now;
  if (has_started_ || has_temporary_error_) {
    deadline = daemon_down_time_ + kForkRecoveryTimeout;
    if (queue_timeout_ > 0s) {
      deadline =
          std::min(deadline, first_attempt_time_ + std::max(queue_timeout_, kForkRecoveryTimeout));
    }
  }
  if (now >= deadline) return RecordError(error);
  attempt_time_ = now + kForkRetryInterval;
}

void QueueController::WatchFork() {
  fork_status_ = {};
  max_clone_id_ = 0;
  const auto on_change = [this, fork_id = fork_id_](const absl::StatusOr<ForkStatus>& status,
                                                    TimePoint /*now*/) {
    if (fork_id != fork_id_) return;
    if (!status.ok()) return RecordError(status.status());
    fork_status_ = *status;
  };
  io_.WatchFork(fork_id_, on_change);
}

void QueueController::SendNextMessage() {
  const auto on_finish = [this, generation = generation_](const QueueResult& result,
                                                          TimePoint now) {
    if (generation == GetGeneration()) is_sending_ = false;
    HandleResult(generation, result, now);
  };
  if (const std::optional<uint64_t> task_id = ledger_.TakeUnsentTask()) {
    is_sending_ = true;
    io_.SendTask(*task_id, on_finish);
  } else if (is_closed_ && !has_sent_end_) {
    has_sent_end_ = true;
    io_.SendEndOfTasks(on_finish);
  }
}

void QueueController::RecordError(const absl::Status& error) {
  error_.Update(error);
  StopQueue();
}

}  // namespace flockfork
