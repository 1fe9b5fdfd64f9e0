#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <memory>
#include <thread>

#include "job_files/job_file_client.h"

namespace flockfork {

// Keeps a job's files on this host and the added ones for as long as it exists, and then for about
// `lifetime`. A controller has one for all hosts, and a worker one for its own. Thread-safe.
class JobFileLease {
 public:
  explicit JobFileLease(JobFileClient client, Duration lifetime = kDefaultJobFileLifetime);

  const JobFileClient& GetClient() const { return client_; }

  void AddHost(const std::string& host);
  // Lets all hosts read the regular file `fd`, also after a restart of this host's daemon. They get
  // its current bytes. `fd` must stay open as long as this object exists.
  absl::StatusOr<proto::JobFileName> PublishFile(int fd);
  // Keeps the files of this host also while this process is stopped, and so renews nothing.
  absl::Status LockLocalFiles();
  // Deletes the job's files on those hosts.
  void DeleteAllFiles();

 private:
  void RenewPeriodically(const std::stop_token& stop_token);

  const JobFileClient client_;
  const Duration lifetime_;
  absl::Mutex mutex_;
  std::set<std::string> hosts_ ABSL_GUARDED_BY(mutex_) = {""};
  std::map<uint64_t, int> published_fds_ ABSL_GUARDED_BY(mutex_);
  UniqueFd lock_fd_ ABSL_GUARDED_BY(mutex_);
  std::jthread thread_;
};

}  // namespace flockfork
