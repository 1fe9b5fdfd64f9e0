#include "jobs/job_controller.h"

#include <algorithm>

namespace flockfork {

TimePoint JobController::Poll(TimePoint now) {
  FailJob(queue_.GetError());
  if (now >= program_check_time_) {
    program_check_time_ = now + kProgramCheckInterval;
    FailJob(io_.CheckProgram());
  }
  if (phase_ < JobPhase::kCommitting) error_ = pending_error_;
  if (!error_.ok() && phase_ < JobPhase::kAborting) EnterPhase(JobPhase::kAborting, now);
  while (!IsFinal() && IsPhaseComplete(now)) EnterPhase(SelectNextPhase(), now);
  if (IsFinal()) return TimePoint::max();

  if (now >= deferral_time_) DeferOutcome();
  if (phase_ == JobPhase::kConfirming) ConfirmOutputs(now);
  return std::min({queue_.Poll(now), phase_deadline_, program_check_time_, deferral_time_});
}

bool JobController::IsPhaseComplete(TimePoint now) const {
  if (now >= phase_deadline_) return true;
  switch (phase_) {
    case JobPhase::kForking:
      return queue_.HasStarted();
    case JobPhase::kAwaitingCloneRecords:
      return queue_.KnowsAllClones();
    case JobPhase::kConfirming:
      return has_sent_confirmation_ && operation_count_ == 0;
    case JobPhase::kAwaitingCloneExits:
      return queue_.AreClonesFinal() || !pending_error_.ok();
    default:
      return operation_count_ == 0;
  }
}

JobPhase JobController::SelectNextPhase() const {
  if (phase_ == JobPhase::kForking && !program_.needs_split_check) return JobPhase::kRunningTasks;
  return static_cast<JobPhase>(static_cast<int>(phase_) + 1);
}

void JobController::EnterPhase(JobPhase phase, TimePoint now) {
  if (phase == JobPhase::kFinishingMerge && !queue_.HasAllOutputs()) {
    error_ = absl::InternalError("the task queue ended before it had delivered all outputs");
    phase = JobPhase::kAborting;
  }
  phase_ = phase;
  operation_count_ = 0;
  phase_deadline_ = TimePoint::max();
  if (phase >= JobPhase::kFinishingMerge) queue_.StopQueue();
  if (phase >= JobPhase::kCommitting) program_check_time_ = TimePoint::max();
  if (phase > JobPhase::kCommitting) deferral_time_ = TimePoint::max();

  switch (phase) {
    case JobPhase::kPreparing:
      program_check_time_ = now + kProgramCheckInterval;
      return io_.PrepareProgram(
          [this, on_finish = AddOperation()](const auto& program, TimePoint time) {
            program_ = program.value_or(ProgramTraits());
            on_finish(program.status(), time);
          });
    case JobPhase::kForking:
      return queue_.StartQueue(now);
    case JobPhase::kCheckingSplit:
      return io_.CheckSplit(AddOperation());
    case JobPhase::kRunningTasks:
      io_.CutInput(AddOperation());
      return io_.CollectOutputs(AddOperation());
    case JobPhase::kFinishingMerge:
      return io_.FinishMerge(
          [this, on_finish = AddOperation()](const auto& waits_for_fork, TimePoint time) {
            // A resident parent has no wrapper to wait for.
            const bool can_wait = !program_.is_resident || program_.has_report_stream;
            if (waits_for_fork.ok() && phase_ == JobPhase::kFinishingMerge && can_wait) {
              deferral_time_ = *waits_for_fork ? time : time + kOutcomeDeferralDelay;
            }
            on_finish(waits_for_fork.status(), time);
          });
    case JobPhase::kAwaitingCloneRecords:
    case JobPhase::kAwaitingCloneExits:
      phase_deadline_ = now + kCloneRecordTimeout;
      return;
    case JobPhase::kFinishingProgram:
      return io_.FinishProgram(AddOperation());
    case JobPhase::kCommitting:
      return io_.CommitFiles(AddOperation());
    case JobPhase::kAborting:
      return io_.AbortJob(queue_.GetForkId(), AddOperation());
    case JobPhase::kCreated:
    case JobPhase::kConfirming:
    case JobPhase::kSucceeded:
    case JobPhase::kFailed:
      return;
  }
}

JobIo::StatusCallback JobController::AddOperation() {
  ++operation_count_;
  return [this, phase = phase_](const absl::Status& status, TimePoint /*now*/) {
    if (phase != phase_) return;
    --operation_count_;
    FailJob(status);
    if (phase == JobPhase::kCommitting) error_ = status;
  };
}

void JobController::DeferOutcome() {
  deferral_time_ = TimePoint::max();
  is_deferring_ = true;
  io_.DeferOutcome(
      [this](const absl::Status& /*status*/, TimePoint /*now*/) { is_deferring_ = false; });
}

// The fork succeeds with the confirmation, so that follows the commit.
void JobController::ConfirmOutputs(TimePoint now) {
  const bool is_interrupted = !pending_error_.ok();
  if (is_interrupted) phase_deadline_ = std::min(phase_deadline_, now + kCloneRecordTimeout);
  if (has_sent_confirmation_ || (is_deferring_ && !is_interrupted)) return;
  has_sent_confirmation_ = true;
  io_.ConfirmOutputs(AddOperation());
}

}  // namespace flockfork
