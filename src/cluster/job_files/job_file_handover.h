#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/cluster_context.h"
#include "job_files/job_file_store.h"

namespace flockfork {

// Copies each job file of this draining host to one of up to eight other hosts, its *successors*.
// The files keep their names, and readers' daemons ask the successors first. See
// journal/drain-of-jobs.md.
class JobFileHandover {
 public:
  JobFileHandover(const ClusterContext& context, const JobFileStore& store)
      : context_(context), store_(store) {}

  // Copies the files that are new or have changed. Only one thread at a time may call it.
  absl::Status CopyFiles();
  // Returns 0 if no host takes the files, which their jobs can compute again. Thread-safe.
  size_t CountRemainingFiles();

 private:
  using FileList = std::vector<JobFileStore::StoredFile>;

  FileList ListRemainingFiles();
  // Removes the successors that have failed, and selects new ones if none remains.
  absl::StatusOr<std::vector<std::string>> UpdateSuccessors();
  absl::StatusOr<std::vector<std::string>> SelectSuccessors() const;
  absl::Status CopyToSuccessor(const FileList& files, const std::string& host_name);

  const ClusterContext& context_;
  const JobFileStore& store_;
  std::set<std::string> failed_host_names_;

  absl::Mutex mutex_;
  // The next two count only while etcd has those names, since `drain --cancel` deletes the entry.
  std::vector<std::string> successor_names_ ABSL_GUARDED_BY(mutex_);
  // The value is the host of the copy.
  std::map<JobFileStore::StoredFile, std::string> copied_files_ ABSL_GUARDED_BY(mutex_);
  TimePoint next_selection_time_ ABSL_GUARDED_BY(mutex_);  // After all hosts have failed.
};

}  // namespace flockfork
