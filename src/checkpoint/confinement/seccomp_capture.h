#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/synchronization/mutex.h>
#include <linux/filter.h>

#include "process/tracee.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Reads the seccomp filters of a guest's threads, and keeps one copy of each.
class SeccompCapture {
 public:
  // `has_collapse_filter` is as in CaptureRequest.
  explicit SeccompCapture(bool has_collapse_filter);

  // `thread` is stopped, and `status_text` is that of its /proc/PID/status. Thread-safe.
  absl::Status DescribeFilters(const Tracee& thread, absl::string_view status_text,
                               proto::Thread& description);

  bool HasFilters();
  // Whether a filter can skip a system call and return 0 for it.
  bool MayForgeSuccess();

  void CopyFilters(proto::Confinement& confinement);

 private:
  absl::StatusOr<uint32_t> AddFilter(const std::vector<sock_filter>& instructions);

  uint64_t daemon_filter_count_;
  uint64_t inherited_filter_count_;  // The oldest filters, which a clone gets from its own daemon.
  absl::Mutex mutex_;
  absl::flat_hash_map<std::string, uint32_t> indexes_by_filter_ ABSL_GUARDED_BY(mutex_);
  size_t total_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  bool may_forge_success_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
