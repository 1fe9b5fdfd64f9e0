#pragma once

#include <absl/synchronization/mutex.h>
#include <absl/time/time.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/subprocess.h"
#include "proto/storage.pb.h"

namespace flockfork {

// Keeps AWS's keys out of the environment of later children, and so out of their images. The
// calling process must have one thread.
void RemoveCredentialVariables();

// The credentials of one job. Thread-safe.
class CredentialSource {
 public:
  // Takes what the paths and URLs `names` need from the environment and from AWS's files, and runs
  // the profile's credential_process. Contacts no server. Without a URL, the credentials are empty.
  static absl::StatusOr<std::shared_ptr<CredentialSource>> Load(
      const std::vector<std::string>& names);

  // For credentials that are never renewed, such as those of a detached job.
  explicit CredentialSource(proto::StorageCredentials credentials = {})
      : credentials_(std::move(credentials)) {}

  // Runs credential_process again if its keys are about to expire. Waits for it briefly, and
  // otherwise returns the earlier keys.
  proto::StorageCredentials GetCredentials();

 private:
  absl::Status LoadS3Settings() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RenewKeys() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // `output` is that of credential_process.
  absl::Status UpdateKeys(const absl::StatusOr<std::string>& output)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  absl::Mutex mutex_;
  proto::StorageCredentials credentials_ ABSL_GUARDED_BY(mutex_);
  std::string process_command_ ABSL_GUARDED_BY(mutex_);
  absl::Time renewal_time_ ABSL_GUARDED_BY(mutex_) = absl::InfiniteFuture();
  absl::Time expiry_time_ ABSL_GUARDED_BY(mutex_);
  // No thread waits for it, since the job's process must have one thread when it forks.
  std::optional<StartedProgram> renewal_ ABSL_GUARDED_BY(mutex_);
  absl::Time renewal_start_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
