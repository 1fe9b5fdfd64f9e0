#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <memory>
#include <set>

#include "base/machine.h"
#include "base/unique_fd.h"
#include "cluster/resources/daemon_cpu_account.h"
#include "cluster/resources/process_usage.h"
#include "system/cgroup.h"

namespace flockfork {

// The cgroup of one attempt. Its first process, each further one and each task child run in a leaf
// of their own, with their descendants: `first` and `further/N`. The out-of-memory killer ends one
// whole leaf. Thread-safe.
class CloneCgroup {
 public:
  // Destroy it after its processes have ended, and before its CloneCgroup.
  class Leaf {
   public:
    Leaf(CloneCgroup& clone, int index);
    Leaf(const Leaf&) = delete;
    Leaf& operator=(const Leaf&) = delete;
    ~Leaf();

    // Returns a descriptor for CLONE_INTO_CGROUP.
    absl::StatusOr<UniqueFd> OpenDirectory() const;
    absl::Status AddProcess(pid_t pid) const;
    bool HasMemoryKill() const { return CountMemoryKills() > earlier_kill_count_; }
    // Returns `failure_reason` of the leaf's process, corrected or extended if it has hit a limit.
    std::string ExplainFailure(std::string failure_reason) const;

   private:
    uint64_t CountMemoryKills() const;

    CloneCgroup& clone_;
    const int index_;
    const Cgroup cgroup_;
    const uint64_t earlier_kill_count_;
  };

  // `stated_memory_bytes` is 0 if the job has stated none.
  CloneCgroup(Cgroup cgroup, uint64_t stated_memory_bytes)
      : cgroup_(std::move(cgroup)), stated_memory_bytes_(stated_memory_bytes) {}

  // Reuses the directory of an earlier leaf: the kernel keeps a removed cgroup while any cached
  // page is charged to it, and a clone can run thousands of tasks.
  std::unique_ptr<Leaf> AcquireLeaf();
  // Moves the process `pid`, which is the task child `child_id`, into a leaf, unless it has one.
  absl::Status AddChild(pid_t child_id, pid_t pid);
  // Returns the leaf of that child, or null.
  std::unique_ptr<Leaf> TakeChildLeaf(pid_t child_id);
  // Returns the CPU time so far, and the peak memory less the present page cache.
  ProcessUsage MeasureUsage() const;
  // Blocks while the kernel ends processes that exceed `limit_bytes`.
  void ApplyMemoryLimit(uint64_t limit_bytes) const;

  DaemonCpuAccount& GetDaemonCpuAccount() { return daemon_cpu_account_; }
  const Cgroup& GetCgroup() const { return cgroup_; }
  uint64_t GetStatedMemoryBytes() const { return stated_memory_bytes_; }

 private:
  Cgroup GetLeafCgroup(int index) const;
  void LimitTaskProcesses(uint64_t clone_limit_bytes) const;
  std::string DescribeMemoryKill() const;

  const Cgroup cgroup_;
  const Cgroup further_cgroup_ = cgroup_.GetChild("further");
  const uint64_t stated_memory_bytes_;
  DaemonCpuAccount daemon_cpu_account_{cgroup_, GetUsableCoreCount(), Clock::now()};
  absl::Mutex mutex_;
  std::set<int> used_leaf_indexes_ ABSL_GUARDED_BY(mutex_);
  // Last, because the destructor of a leaf uses the members above.
  std::map<pid_t, std::unique_ptr<Leaf>> child_leaves_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
