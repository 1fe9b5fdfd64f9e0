#pragma once

#include "jobs/job_io.h"
#include "jobs/queue_controller.h"

namespace flockfork {

inline constexpr Duration kProgramCheckInterval = 200ms;
// After the last output, clones are final within milliseconds unless their host hangs or is lost.
inline constexpr Duration kCloneRecordTimeout = 500ms;
// How long idle clones and the snapshot stay for the outcome of a wrapper script, which can need
// their hosts or their memory.
inline constexpr Duration kOutcomeDeferralDelay = 5s;

// In the order in which a job passes them.
enum class JobPhase {
  kCreated,
  kPreparing,
  kForking,
  kCheckingSplit,
  kRunningTasks,
  kFinishingMerge,
  kAwaitingCloneRecords,  // For the report.
  kFinishingProgram,
  kCommitting,
  kConfirming,
  kAwaitingCloneExits,
  kSucceeded,
  kAborting,
  kFailed,
};

struct JobControllerOptions {
  Duration queue_timeout{};  // As for QueueController.
};

// A sans-IO state machine that takes a job from its program's start to the commit of its output,
// or to the cleanup after its first error. Not thread-safe.
class JobController {
 public:
  JobController(const JobControllerOptions& options, JobIo& io, QueueIo& queue_io)
      : io_(io), queue_(queue_io, options.queue_timeout) {}

  // Starts the operations that are due, and returns the time of the next. Call it at that time, and
  // after each event. `now` must never decrease.
  TimePoint Poll(TimePoint now);

  // An event: a signal, or an error that no operation can return in time. Once the commit has
  // started, it only limits the wait for the fork's outcome. Does nothing if `error` is OK.
  void FailJob(const absl::Status& error) { pending_error_.Update(error); }

  // A call that changes the queue is an event too.
  QueueController& GetQueue() { return queue_; }
  const QueueController& GetQueue() const { return queue_; }

  JobPhase GetPhase() const { return phase_; }
  bool IsFinal() const { return phase_ == JobPhase::kSucceeded || phase_ == JobPhase::kFailed; }
  // The cause of the failure, from kAborting on.
  const absl::Status& GetError() const { return error_; }

 private:
  bool IsPhaseComplete(TimePoint now) const;
  JobPhase SelectNextPhase() const;
  void EnterPhase(JobPhase phase, TimePoint now);
  // Returns the callback of an operation without which the current phase is not complete.
  JobIo::StatusCallback AddOperation();
  void DeferOutcome();
  void ConfirmOutputs(TimePoint now);

  JobIo& io_;
  QueueController queue_;
  ProgramTraits program_;

  JobPhase phase_ = JobPhase::kCreated;
  int operation_count_ = 0;  // Unfinished, of this phase.
  TimePoint phase_deadline_ = TimePoint::max();
  TimePoint program_check_time_ = TimePoint::max();
  TimePoint deferral_time_ = TimePoint::max();
  bool is_deferring_ = false;
  bool has_sent_confirmation_ = false;

  absl::Status pending_error_;  // The first of any source.
  absl::Status error_;
};

}  // namespace flockfork
