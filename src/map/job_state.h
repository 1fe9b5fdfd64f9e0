#pragma once

#include <absl/synchronization/mutex.h>

#include <array>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/condition_variable.h"
#include "base/status.h"
#include "base/time.h"
#include "map/profiles/process_description.h"
#include "map/slice.h"

namespace flockfork {

// How much of one input a clone has been given, in its furthest attempt.
struct FeedProgress {
  uint64_t record_count = 0;
  uint64_t streamed_bytes = 0;
};

struct SliceProgress {
  std::vector<Slice> inputs;  // One for each input file, or none until the slice is planned.
  std::array<FeedProgress, kMaxInputCount> feeds{};
  std::optional<uint64_t> result_bytes;  // Set once the result is committed.
  TimePoint commit_time;
  uint64_t merged_bytes = 0;
};

// The times at which the job passed each step.
struct JobTimeline {
  TimePoint start = Clock::now();
  std::optional<TimePoint> fork_point;
  std::optional<TimePoint> split_check_end;  // Not set if the check does not run.
  std::optional<TimePoint> fork_end;
  std::optional<TimePoint> planning_end;
  std::optional<TimePoint> feeding_end;  // The last clone has been given all its records.
  std::optional<TimePoint> merge_end;
  std::optional<TimePoint> end;
};

struct JobProgress {
  absl::Status error;                 // The first error. Later ones are its consequences.
  ProcessDescription parent_process;  // Set at the fork point.
  bool is_parent_ready = false;       // The parent waits to be told what to fork.
  std::string sample_fork_id;         // The split check's fork, until it is removed.
  std::set<pid_t> program_pids;       // The processes that have asked for their policy.
  std::string fork_id;
  bool has_fork_failed = false;
  std::optional<int> program_wait_status;
  std::vector<SliceProgress> slices;     // Indexed by clone ID - 1.
  std::set<std::string> log_file_paths;  // Those of the committed clones' member records.
  JobTimeline timeline;
};

// The JobProgress that the threads of `flockfork map` share. Thread-safe.
class JobState {
 public:
  explicit JobState(uint32_t slice_count) : slice_count_(slice_count) {
    progress_.slices.resize(slice_count);
  }

  size_t GetSliceCount() const { return slice_count_; }

  template <typename Function>
  auto ReadProgress(Function function) const {
    const absl::MutexLock lock(&mutex_);
    return function(progress_);
  }

  template <typename Function>
  void UpdateProgress(Function function) {
    const absl::MutexLock lock(&mutex_);
    function(progress_);
    changed_.NotifyAll();
  }

  // Wakes no waiting thread, since only the progress bar and the report read this count.
  void RecordMergedBytes(uint32_t clone_id, uint64_t byte_count) {
    const absl::MutexLock lock(&mutex_);
    progress_.slices.at(clone_id - 1).merged_bytes += byte_count;
  }

  // Does nothing if `status` is OK.
  void RecordError(const absl::Status& status) {
    UpdateProgress([&status](JobProgress& progress) { progress.error.Update(status); });
  }

  // Returns false if `predicate` is still false at `deadline`.
  template <typename Predicate>
  bool WaitUntil(TimePoint deadline, Predicate predicate) const {
    const absl::MutexLock lock(&mutex_);
    return changed_.WaitUntil(mutex_, deadline, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
      return predicate(progress_);
    });
  }

  // Waits for `predicate` or an error, and returns the error.
  template <typename Predicate>
  absl::Status WaitForProgress(Predicate predicate) const {
    const absl::MutexLock lock(&mutex_);
    changed_.WaitForCondition(mutex_, [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
      return !progress_.error.ok() || predicate(progress_);
    });
    return progress_.error;
  }

 private:
  const size_t slice_count_;
  mutable absl::Mutex mutex_;
  mutable ConditionVariable changed_;
  JobProgress progress_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
