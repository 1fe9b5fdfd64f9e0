#pragma once

#include <absl/status/statusor.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "base/page.h"
#include "base/peer_identity.h"
#include "base/time.h"
#include "checkpoint/files/file_offsets.h"
#include "memory/inherited_memory.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

struct CaptureRequest {
  int connection_fd = -1;  // A blocking socket whose peer runs RunCheckpointAgent. Not owned.
  PeerIdentity guest;
  pid_t parent_pid = 0;  // With FF_FORK_CALLING_THREAD, the process whose child the guest is.
  // Those of that process before its fork(2), if it has other threads and they are not paused.
  std::optional<FileOffsets> parent_offsets;
  std::vector<AddressRange> scratch_ranges;  // As the guest sent them: unsorted and unaligned.
  std::vector<AddressRange> prefetch_ranges;
  TimePoint deadline;
  // Set if the guest is a clone or a descendant of one; see CloneMemory::DescribeProcess. Called on
  // another thread while all the guest's threads are stopped. A copy can outlive the capture.
  std::function<absl::StatusOr<InheritedMemory>(uint64_t marker_address)> describe_inherited_memory;
  std::vector<proto::LoadedLibrary> inherited_libraries;  // Of that clone's descriptor.
  // Whether the guest has inherited the seccomp filter of a restore, which its clones get anew.
  bool has_collapse_filter = false;
  // Reads mapped files on network file systems on demand, instead of copying them during the pause.
  // Off because their timestamps can miss a write. Turn it on where nothing rewrites such files in
  // place. See journal/file-changes.md.
  bool trusts_file_timestamps = false;
  int64_t file_time_ns = 0;           // See ff_fork_attributes.
  bool detaches_descriptors = false;  // FF_FORK_DETACH_DESCRIPTORS.
  // That flag with FF_FORK_CALLING_THREAD: the guest shares its pipes and shared memory with its
  // parent, so a write to a clone's copy of them would be lost.
  bool detaches_shared_state = false;
  bool stdout_is_result = false;  // FF_FORK_STDOUT_IS_RESULT.
  // Replaces the error of whichever step the end of the snapshot process has interrupted.
  absl::Status snapshot_exit_error = absl::AbortedError("the snapshot process has ended");
};

// A step of a capture that has begun may outlast the deadline by this much. Abandoning it is safe,
// but can make a blocking call of the guest fail with EINTR.
inline constexpr Duration kCaptureStepGrace = 1s;

// For a step that begins now. One that has lasted kCaptureStepGrace at `deadline` gets no more.
inline TimePoint GetStepDeadline(TimePoint deadline) {
  return std::clamp(Clock::now() + kCaptureStepGrace, deadline, deadline + kCaptureStepGrace);
}

}  // namespace flockfork
