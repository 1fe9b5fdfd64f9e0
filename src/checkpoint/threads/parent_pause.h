#pragma once

#include <absl/synchronization/notification.h>

#include <map>
#include <optional>

#include "checkpoint/capture_request.h"
#include "checkpoint/threads/tracer_threads.h"

namespace flockfork {

// For FF_FORK_CALLING_THREAD. The captured child shares its parent's shared memory, file offsets
// and pipes, so the parent's other threads are stopped from the fork(2) on until that state has
// been copied. They cannot be stopped earlier, because fork(2) takes locks that they may hold.
class ParentPause {
 public:
  // Returns once thread `calling_tid`, an ID in the parent's PID namespace, may call fork(2). Does
  // nothing unless the parent has other threads and such state. `copies_channels` is false with
  // FF_FORK_DETACH_DESCRIPTORS.
  ParentPause(const PeerIdentity& parent, pid_t calling_tid, bool copies_channels,
              TimePoint deadline);
  ParentPause(const ParentPause&) = delete;
  ~ParentPause() { ResumeThreads().IgnoreError(); }

  // Fails if the threads should have been stopped and were not.
  absl::Status ResumeThreads();

 private:
  absl::Status TraceParent(const PeerIdentity& parent, pid_t calling_tid, TimePoint deadline);

  // Set if file offsets are the only shared state.
  std::optional<std::map<int, uint64_t>> initial_offsets_;
  absl::Notification may_fork_;
  absl::Notification may_resume_;
  absl::Status status_;
  std::optional<TracerThread> thread_;
};

}  // namespace flockfork
