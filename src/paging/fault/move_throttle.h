#pragma once

#include <sys/types.h>

#include <map>
#include <span>

#include "base/time.h"

namespace flockfork {

// Keeps a thread from starting another mremap(2) until its last move has been reconciled.
//
// MappingTracker can reconcile moves only at a moment without outstanding events, and a thread that
// calls realloc(3) in a loop leaves no such moment. So the thread is stopped with ptrace when its
// call returns. This affects only how often moves are ambiguous, never which page a clone reads.
//
// One thread must make all calls, and its exit resumes the stopped threads.
class MoveThrottle {
 public:
  // `tids` must be blocked in mremap(2), which the request does not interrupt. Skips a thread that
  // has a tracer.
  void StopThreads(std::span<const pid_t> tids, TimePoint now);

  // Resumes the threads if `are_moves_reconciled`, and any that has waited too long. Call it again
  // soon unless IsIdle(), because a thread can be resumed only once it has stopped.
  void ResumeThreads(bool are_moves_reconciled, TimePoint now);

  bool IsIdle() const { return deadlines_by_tid_.empty(); }

 private:
  std::map<pid_t, TimePoint> deadlines_by_tid_;
};

}  // namespace flockfork
