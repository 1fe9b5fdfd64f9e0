// The processes that a clone starts with ff_start_process.
#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/condition_variable.h"
#include "cluster/host/restored_process.h"

namespace flockfork {

class FileChanges;

// A RestoredProcess with an outcome that only its clone learns. Thread-safe.
class TaskProcess {
 public:
  explicit TaskProcess(std::unique_ptr<RestoredProcess> process) : process_(std::move(process)) {}

  RestoredProcess& GetProcess() const { return *process_; }

  // The first error that is noted, a guest error, becomes the outcome.
  void RecordFailure(const absl::Status& error);
  // Notes `error`, and ends the process and its descendants without waiting.
  void KillNamespace(const absl::Status& error);

  // The outcome waits for a file guard between these calls, and so for background processes.
  void AddFileGuard();
  // `clean_up` runs before a failure becomes the outcome.
  void RemoveFileGuard(std::function<void()> clean_up);

  // The flags of protocol/task_files.h. They are set before the process is released.
  void SetFileFlags(uint32_t flags) { file_flags_ = flags; }
  uint32_t GetFileFlags() const { return file_flags_; }
  void SetFileChanges(std::shared_ptr<const FileChanges> changes);
  // Call it after WaitForOutcome. Returns null if the process has had no file guard.
  std::shared_ptr<const FileChanges> GetFileChanges();

  void MarkReleased() { is_released_ = true; }
  bool IsReleased() const { return is_released_; }

  // Call it once, after the process has been released.
  absl::Status WaitForOutcome();

 private:
  // Returns false if the process has failed.
  bool WaitForFileGuards();

  absl::Mutex mutex_;
  ConditionVariable guard_removed_;
  absl::Status outcome_ ABSL_GUARDED_BY(mutex_);
  int guard_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<std::function<void()>> failure_cleanups_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const FileChanges> file_changes_ ABSL_GUARDED_BY(mutex_);
  std::atomic<uint32_t> file_flags_ = 0;
  std::atomic<bool> is_released_ = false;
  // Last, because its threads use the members above until it is destroyed.
  const std::unique_ptr<RestoredProcess> process_;
};

// The further processes of one attempt. It must outlive them. Thread-safe.
class TaskProcessSet {
 public:
  static constexpr size_t kMaxProcessCount = 256;

  // Returns a process that has yet to be restored. Errors are guest errors.
  absl::StatusOr<std::shared_ptr<TaskProcess>> CreateProcess();
  // Returns null unless `guest` is one of them.
  std::shared_ptr<TaskProcess> FindProcess(const GuestProcess& guest) const;
  // Whether one of them has one of the PID namespaces `inodes`.
  bool HasNamespace(std::span<const ino_t> inodes) const;
  // Ends them without waiting. CreateProcess fails from now on.
  void KillProcesses();
  // Returns them with their descendants.
  std::vector<pid_t> ListProcesses() const;
  // The same without their init processes, and without those whose restore is in progress.
  std::vector<pid_t> ListReleasedProcesses() const;
  // Returns the CPU time of all processes so far. The memory is that of the current ones together,
  // or the peak of a single one if that was higher.
  ProcessUsage MeasureUsage() const;

 private:
  std::vector<std::shared_ptr<TaskProcess>> ShareProcesses() const;

  mutable absl::Mutex mutex_;
  // A process leaves the map before it is destroyed, so no method here can wait for its end.
  std::map<TaskProcess*, std::weak_ptr<TaskProcess>> processes_ ABSL_GUARDED_BY(mutex_);
  ProcessUsage ended_usage_ ABSL_GUARDED_BY(mutex_);  // Of those that have left the map.
  bool is_killed_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
