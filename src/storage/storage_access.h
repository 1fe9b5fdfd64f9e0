// What all calls to storage share. They are thread-safe and block: without a limit on a file system
// that hangs, and for about two minutes on a server that stalls or reports a temporary error.
#pragma once

#include <optional>
#include <stop_token>

#include "base/status.h"
#include "job_files/job_file_client.h"
#include "proto/storage.pb.h"

namespace flockfork {

struct StorageAccess {
  proto::StorageCredentials credentials;
  std::optional<JobFileClient> job_files;  // For a location with `job_file`.
  std::stop_token stop_token;              // Ends a call to a server with Cancelled.
  JobFileLosses* losses = nullptr;         // As in JobFileReadOptions.
};

// The code of an error says what can follow it:
//   Unavailable  This host does not reach the storage. Another host may.
//   Aborted      The destination has been committed, aborted or taken over.
//   DataLoss     A job file, or a part of a destination, is lost and must be produced again.
//   Any other    The job cannot succeed on any host.
inline bool IsHostStorageError(const absl::Status& status) { return absl::IsUnavailable(status); }

}  // namespace flockfork
