#pragma once

#include <absl/synchronization/mutex.h>

#include <set>
#include <string>
#include <vector>

#include "cluster/cluster_context.h"
#include "job_files/job_file_store.h"

namespace flockfork {

// Copies the job files of this draining host to one other host, its *successor*. The files keep
// their names, and readers' daemons ask the successor first. See journal/drain-of-jobs.md.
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
  absl::Status SelectSuccessor();
  absl::Status SendFiles(const FileList& files, const proto::HostReference& host) const;

  const ClusterContext& context_;
  const JobFileStore& store_;
  std::set<std::string> failed_host_names_;

  absl::Mutex mutex_;
  // The next two count only while etcd names that successor, since a resumption deletes the entry.
  proto::HostReference successor_ ABSL_GUARDED_BY(mutex_);
  std::set<JobFileStore::StoredFile> copied_files_ ABSL_GUARDED_BY(mutex_);
  TimePoint next_selection_time_ ABSL_GUARDED_BY(mutex_);  // After all hosts have failed.
};

}  // namespace flockfork
