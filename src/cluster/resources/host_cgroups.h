// The cgroups of one host. See docs/resources.md.
//
//   SUBTREE/daemon                           flockforkd, its images and each clone's init
//   SUBTREE/clones/user-UID/FORK_ID.NUMBER   see CloneCgroup
#pragma once

#include <absl/synchronization/mutex.h>

#include <atomic>
#include <functional>
#include <memory>
#include <thread>

#include "cluster/resources/clone_cgroup.h"
#include "proto/records.pb.h"

namespace flockfork {

struct HostMemory {
  uint64_t daemon_bytes = 0;      // Images of running forks, and buffers.
  uint64_t obtainable_bytes = 0;  // Free on the machine, or reclaimable by the kernel or the pager.
};

// Thread-safe. Must outlive its CloneCgroups.
class HostCgroups {
 public:
  // `subtree` is a result of ClaimDelegatedCgroup. Removes the cgroups of an earlier daemon's
  // clones.
  static absl::StatusOr<std::unique_ptr<HostCgroups>> Create(
      const Cgroup& subtree, uint64_t memory_limit_bytes,
      std::function<HostMemory()> measure_memory);
  ~HostCgroups();

  // The cgroup is removed when the result is destroyed.
  absl::StatusOr<std::shared_ptr<CloneCgroup>> CreateCloneCgroup(
      const std::string& fork_id, uid_t owner_uid, const proto::CloneRequirements& requirements);
  // Returns the memory that admission must withhold, so that no new clone or image ends a running
  // clone that has stated none.
  uint64_t GetUnreservedBytes() const { return unreserved_bytes_; }

 private:
  HostCgroups(const Cgroup& subtree, uint64_t memory_limit_bytes,
              std::function<HostMemory()> measure_memory);

  void RemoveCloneCgroup(const std::shared_ptr<CloneCgroup>& clone);
  void MonitorMemory(const std::stop_token& stop_token);
  // Returns false if there is no clone. Blocks while the kernel ends one that is above its new
  // limit.
  bool UpdateMemoryLimits();
  uint64_t ComputeCloneCapacity(uint64_t used_bytes) const;

  const Cgroup clones_cgroup_;
  const uint64_t memory_limit_bytes_;
  const uint64_t max_thread_count_;  // Of all clones together.
  const std::function<HostMemory()> measure_memory_;
  const UniqueFd wake_event_;
  std::atomic<uint64_t> unreserved_bytes_ = 0;
  absl::Mutex mutex_;
  std::vector<std::shared_ptr<CloneCgroup>> clones_ ABSL_GUARDED_BY(mutex_);
  uint64_t created_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::jthread monitor_thread_;
};

}  // namespace flockfork
