// The daemon's end of ff_forbid_file_output: it answers the notifications of the clone's seccomp
// filter, which every process that the clone starts inherits.
#pragma once

#include <linux/seccomp.h>

#include "base/status.h"
#include "base/unique_fd.h"
#include "cluster/file_guard/background_processes.h"
#include "cluster/file_guard/file_changes.h"
#include "cluster/file_guard/file_output_policy.h"
#include "cluster/file_guard/temporary_entries.h"

namespace flockfork {

// Protects against lost output, not against a hostile clone, which could change a path after the
// check. Not thread-safe.
class FileOutputGuard {
 public:
  // `remote_listener_fd` is the filter's listener in the descriptor table of the clone `pid`. If
  // its host lacks `parent_directory`, the working directory of the fork instant, relative paths
  // are still resolved from there.
  static absl::StatusOr<FileOutputGuard> Create(pid_t pid, int remote_listener_fd,
                                                std::shared_ptr<FileOutputPolicy> policy,
                                                const std::string& parent_directory);

  // Returns OK when no process uses the filter any more. Returns an error when a process is about
  // to write a forbidden file. Its system call then waits until the guard is destroyed.
  // Also fails if background processes do not end, as BackgroundProcesses defines.
  // Calls `throttle` after each notification.
  absl::Status ServeNotifications(const std::function<void()>& throttle);

  // Lets `changes` decide about deletions and forbidden writes.
  void RecordChanges(std::shared_ptr<FileChanges> changes) { changes_ = std::move(changes); }

  std::shared_ptr<const TemporaryEntries> GetTemporaryEntries() const { return temporary_entries_; }

 private:
  FileOutputGuard(UniqueFd listener, UniqueFd log, std::string working_directory,
                  std::shared_ptr<FileOutputPolicy> policy,
                  BackgroundProcesses background_processes)
      : listener_(std::move(listener)),
        log_(std::move(log)),
        working_directory_(std::move(working_directory)),
        policy_(std::move(policy)),
        background_processes_(std::move(background_processes)) {}

  absl::Status ServeNotification(const seccomp_notif& notification);
  absl::StatusOr<FileDecision> DecideOperation(pid_t tid, const FileOperation& operation);
  void SendResponse(uint64_t notification_id, int error_number) const;
  void SendDescriptor(uint64_t notification_id, int fd, uint64_t open_flags) const;

  UniqueFd listener_;
  UniqueFd log_;                   // The clone's standard error.
  std::string working_directory_;  // The clone's, at the time of Create.
  std::shared_ptr<FileOutputPolicy> policy_;
  std::shared_ptr<FileChanges> changes_;  // Null unless the process is a task of `flockfork map`.
  std::shared_ptr<TemporaryEntries> temporary_entries_ = std::make_shared<TemporaryEntries>();
  BackgroundProcesses background_processes_;
};

}  // namespace flockfork
