#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "base/unique_fd.h"
#include "results/data_directory.h"

namespace flockfork {

// The output of a clone that may not have an ID yet. Leaves no file unless Assign succeeds.
class PendingLog {
 public:
  PendingLog(const DataDirectory& directory, std::string fork_id, TemporaryFile file)
      : directory_(&directory), fork_id_(std::move(fork_id)), file_(std::move(file)) {}

  // Open for appending.
  int GetFd() const { return file_.GetFd(); }
  // Publishes the file as the log of this attempt. Call at most once.
  absl::Status Assign(uint32_t clone_id, uint32_t attempt) const;

 private:
  const DataDirectory* directory_;
  std::string fork_id_;
  TemporaryFile file_;
};

// The standard output and error of the attempts that ran on this host. Logs are not replicated.
class LogStore {
 public:
  explicit LogStore(const DataDirectory& directory) : directory_(directory) {}

  absl::StatusOr<PendingLog> CreateLog(const std::string& fork_id) const;
  // Returns NotFound if this host has no log of the attempt.
  absl::StatusOr<UniqueFd> OpenLog(const std::string& fork_id, uint32_t clone_id,
                                   uint32_t attempt) const;

 private:
  const DataDirectory& directory_;
};

}  // namespace flockfork
