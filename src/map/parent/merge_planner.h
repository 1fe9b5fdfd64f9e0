#pragma once

#include <absl/synchronization/mutex.h>

#include <map>

#include "genomics/profiles/profile_evaluation.h"
#include "proto/map.pb.h"

namespace flockfork {

// Returns `pid` and its ancestors up to the calling process, the oldest first.
std::vector<pid_t> ListLineage(pid_t pid);

std::vector<std::string> ListPlannedPaths(const proto::MergePlan& plan);

// Builds the merge plan from the processes of a command, whichever script starts them. Thread-safe.
class MergePlanner {
 public:
  // Unless `may_collect_files`, a file that cannot be merged is refused before the index is loaded.
  explicit MergePlanner(bool may_collect_files) : may_collect_files_(may_collect_files) {}

  // Call it for each process that gets an input. Returns the arguments with which it has to start
  // again, or none.
  absl::StatusOr<std::vector<std::string>> SelectReplacementArguments(
      pid_t pid, const ProfileOptions& options);

  // Call it when process `pid` is at its fork point.
  absl::StatusOr<proto::MergePlan> CreatePlan(pid_t pid);

 private:
  const bool may_collect_files_;
  absl::Mutex mutex_;
  std::map<pid_t, proto::MergePlan> rewrites_ ABSL_GUARDED_BY(mutex_);  // From RewriteArguments.
};

}  // namespace flockfork
