#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <memory>
#include <thread>

#include "base/status.h"
#include "base/unique_fd.h"
#include "checkpoint/memory/snapshot_copy.h"

namespace flockfork {

// Keeps the memory of a snapshot process after the end of its container or cgroup has killed it.
// The process is traced, and stays in its exit stop, which precedes the release of its memory. The
// container cannot end meanwhile, so the memory is copied and the process released. Thread-safe.
class SnapshotExitHold {
 public:
  // `pidfd` and `memory_fd`, the file /proc/`pid`/mem, must outlive the result. `uid` owns the
  // process, and `ranges` are what clones can fetch.
  static absl::StatusOr<std::unique_ptr<SnapshotExitHold>> Create(pid_t pid, int pidfd,
                                                                  int memory_fd, uid_t uid,
                                                                  RangeSet ranges);

  // Returns false unless the bytes have been copied.
  bool ReadCopy(uint64_t address, std::span<std::byte> destination) const;

  // Fails if the kernel has begun to discard the memory of the killed process, as the OOM killer
  // does. Bytes that were read before a successful call are valid.
  absl::Status CheckMemoryIsIntact() const;

  // Never blocks.
  void ReleaseProcess() { thread_.request_stop(); }

 private:
  SnapshotExitHold(int pidfd, int memory_fd) : pidfd_(pidfd), memory_fd_(memory_fd) {}

  int ReadStopStatus() const;
  absl::Status CopyMemory(uid_t uid, const RangeSet& ranges, const std::stop_token& stop_token);

  const int pidfd_;
  const int memory_fd_;
  UniqueFd clear_refs_;
  uint64_t stack_address_ = 0;
  std::atomic<bool> is_killed_ = false;
  mutable absl::Mutex mutex_;
  std::shared_ptr<SnapshotCopy> copy_ ABSL_GUARDED_BY(mutex_);
  std::jthread thread_;  // Last, because it uses the members above.
};

// True if `parent_pid` is in a PID namespace below the daemon's.
bool NeedsSnapshotExitHold(pid_t parent_pid);
// True if `pid` is in a cgroup that does not contain the daemon, such as a Slurm step's.
bool CanCgroupEndBeforeDaemon(pid_t pid);

}  // namespace flockfork
