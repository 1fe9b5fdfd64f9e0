#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <string>

#include "base/step_thread.h"
#include "store/job_catalog.h"
#include "tasks/timeline/timeline_builder.h"

namespace flockfork {

// Stores the timelines of the forks whose task queues are on this host, for `flockfork report`. A
// fork costs one etcd write every 5 s and one at its end, whatever its number of tasks. No method
// blocks. Thread-safe.
class TimelineRecorder {
 public:
  TimelineRecorder(EtcdClient& etcd, uint64_t incarnation)
      : catalog_(etcd), incarnation_(incarnation) {}

  void RecordRun(const std::string& fork_id, const EndedTaskRun& run);
  // Call it after the fork's last RecordRun.
  void FinishFork(const std::string& fork_id);

 private:
  struct ForkEntry {
    TimelineBuilder builder;
    TimePoint write_time = TimePoint::max();   // The maximum if every run is stored.
    TimePoint expiry_time = TimePoint::max();  // Set by FinishFork.
  };

  // Writes the timeline that is due first, if it is due. Returns when to call it again.
  TimePoint WriteNextTimeline();

  JobCatalog catalog_;
  const uint64_t incarnation_;
  absl::Mutex mutex_;
  std::map<std::string, ForkEntry> forks_ ABSL_GUARDED_BY(mutex_);
  StepThread thread_{"ff-timeline", [this] { return WriteNextTimeline(); }};
};

}  // namespace flockfork
