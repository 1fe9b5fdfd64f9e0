#pragma once

#include <cstdint>
#include <set>

#include "flockfork.h"
#include "map/shim/guest_mutex.h"
#include "map/shim/parent_channel.h"
#include "map/shim_config.h"
#include "map/slice.h"

namespace flockfork {

// Provides a clone's slices to the program through pipes. Thread-safe, and never destroyed.
class SliceFeeder {
 public:
  // A `sample` that is not empty replaces the slices. Its fork has no parent relay.
  SliceFeeder(const ShimConfig& config, ff_cluster* cluster, InputTexts sample)
      : config_(config),
        channel_(cluster),
        clone_id_(ff_get_member_id(cluster)),
        sample_(std::move(sample)) {}

  // Returns the read end of a new pipe that yields the whole slice of input `input_index`. The
  // program never sees an early end of file: if the slice cannot be read, the clone exits with
  // status 1 and is restarted. A clone with an empty slice exits with status 0, except for clone 1,
  // which has to produce the header.
  absl::StatusOr<UniqueFd> OpenSlice(uint32_t input_index);

  // Sends kRemoveSharedSegment or kRemoveFile to the parent.
  absl::Status RequestRemoval(map_protocol::Operation operation, uint64_t value,
                              const std::string& path);

  // Makes the command fail with `error`, and ends the clone.
  [[noreturn]] void ReportFailureAndExit(const absl::Status& error);

  // The handlers of pthread_atfork. A child must not keep the write ends open, or the program
  // would never see the end of its slice.
  void LockWriteEnds() ABSL_NO_THREAD_SAFETY_ANALYSIS { mutex_.Lock(); }
  void UnlockWriteEnds() ABSL_NO_THREAD_SAFETY_ANALYSIS { mutex_.Unlock(); }
  void CloseWriteEndsInChild() ABSL_NO_THREAD_SAFETY_ANALYSIS;

 private:
  absl::StatusOr<Slice> FetchSlice(uint32_t input_index);
  RawReader CreateRawReader(uint32_t input_index, const Slice& slice, uint64_t& streamed_bytes);
  absl::Status FeedSlice(uint32_t input_index, int write_fd);

  const ShimConfig& config_;
  ParentChannel channel_;
  const uint32_t clone_id_;
  const InputTexts sample_;
  GuestMutex mutex_;
  std::set<int> write_fds_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
