#pragma once

#include <absl/synchronization/mutex.h>

#include <set>
#include <string>

#include "cluster/member/local_member.h"

namespace flockfork {

// The log files that the processes of one attempt would have overwritten. Thread-safe.
class LogFileRecord {
 public:
  // Returns once the record of `member` lists `paths`. Writes to the store only for new paths, and
  // retries until that succeeds.
  absl::Status RecordPaths(LocalMember& member, std::set<std::string> paths);

 private:
  absl::Mutex mutex_;
  std::set<std::string> recorded_paths_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
