#pragma once

#include <absl/synchronization/mutex.h>

#include <functional>
#include <string>
#include <string_view>

#include "base/unique_fd.h"
#include "process/mount_table.h"

namespace flockfork {

// Receives one kind of event from whole local file systems. It is never destroyed, since a thread
// drains its queue.
class FanotifyGroup {
 public:
  struct Event {
    uint64_t mask = 0;
    std::string handle;  // As from GetFileHandle. Empty if events have been lost.
    std::string_view name;
    pid_t pid = 0;              // A thread's ID with FAN_REPORT_TID.
    std::string target_handle;  // Of the inode at `name`, with FAN_REPORT_TARGET_FID.
    // The destination of FAN_RENAME.
    std::string new_directory_handle;
    std::string_view new_name;
    // The queue has been empty, so the kernel has merged no later event into an earlier one.
    bool starts_batch = false;
  };
  struct Options {
    unsigned report_flags = 0;  // FAN_REPORT_* bits.
    uint64_t mask = 0;
    bool reports_only_directories = false;
    std::function<void(const Event&)> handle_event;  // Is called with `mutex`.
  };

  explicit FanotifyGroup(Options options);
  FanotifyGroup(const FanotifyGroup&) = delete;
  ~FanotifyGroup() = delete;

  // Returns false if the file system of `mount`, whose namespace has the root `root_fd`, cannot be
  // watched.
  bool MarkFileSystem(int root_fd, const MountEntry& mount) ABSL_LOCKS_EXCLUDED(mutex);
  void RemoveMarks() const;
  // Handles the events that have happened so far.
  void ReadEvents() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);

  absl::Mutex mutex;

 private:
  bool AddMark(int directory_fd, const std::string& path) const;
  bool HasMark(const MountEntry& mount) const;
  [[noreturn]] void DrainEvents();

  const Options options_;
  const UniqueFd events_;
  bool has_drain_thread_ ABSL_GUARDED_BY(mutex) = false;
};

// Whether `mount` has users' files on a local disk or in memory.
bool IsLocalDataMount(const MountEntry& mount);

// Returns an empty string if the file system has no handles.
std::string GetFileHandle(int fd);

}  // namespace flockfork
