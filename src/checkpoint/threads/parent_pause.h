#pragma once

#include <absl/synchronization/notification.h>

#include <optional>

#include "checkpoint/capture_request.h"
#include "checkpoint/threads/tracer_threads.h"

namespace flockfork {

// For FF_FORK_CALLING_THREAD. The captured child shares its parent's shared memory, file offsets
// and pipes, so the parent's other threads are stopped from the fork(2) on until those have been
// copied. They cannot be stopped earlier, because fork(2) takes locks that they may hold.
class ParentPause {
 public:
  // Returns once thread `calling_tid`, an ID in the parent's PID namespace, may call fork(2).
  // `query_address` is the parent's Trampolines::query_address. With `detaches_descriptors`, only
  // an unlinked file or shared memory other than named semaphores causes the stop.
  ParentPause(const PeerIdentity& parent, pid_t calling_tid, uint64_t query_address,
              bool detaches_descriptors, TimePoint deadline);
  ParentPause(const ParentPause&) = delete;
  ~ParentPause() { ResumeThreads().IgnoreError(); }

  // Has a value if the parent has other threads that continue during the capture.
  const std::optional<FileOffsets>& GetInitialOffsets() const { return initial_offsets_; }

  // Fails if the threads should have been stopped and were not.
  absl::Status ResumeThreads();

 private:
  absl::Status TraceParent(const PeerIdentity& parent, pid_t calling_tid, TimePoint deadline);

  const uint64_t query_address_;
  const bool detaches_descriptors_;
  std::optional<FileOffsets> initial_offsets_;
  absl::Notification may_fork_;
  absl::Notification may_resume_;
  absl::Status status_;
  std::optional<TracerThread> thread_;
};

}  // namespace flockfork
