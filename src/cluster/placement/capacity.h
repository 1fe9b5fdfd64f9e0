// What clones need and what hosts have. A host applies these rules to its allocations, and
// placement applies them to the records in etcd, which gives an estimate. Does no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/status/status.h>

#include <cstdint>
#include <span>
#include <string>

#include "proto/index.pb.h"
#include "proto/records.pb.h"

namespace flockfork {

struct Resources {
  uint64_t memory_bytes = 0;
  uint32_t clone_count = 0;
  // Forks whose pages share this host's link.
  uint32_t fork_count = 0;
  // The part of memory_bytes that holds guests' data in the daemon. See BufferAccount.
  uint64_t buffer_bytes = 0;
  // The part of memory_bytes for the fork's image. Idle images give way to it only as it grows,
  // because it may take over their pages.
  uint64_t image_bytes = 0;
  // A clone that states no core count has one core.
  uint64_t core_count = 0;
  // The part of core_count that is stated. While it is 0, clones may outnumber the host's cores.
  uint64_t stated_core_count = 0;

  bool operator==(const Resources&) const = default;
};

// Tells which images of a host occupy the same memory.
struct ImageIdentity {
  bool operator==(const ImageIdentity&) const = default;

  uint64_t parent_key = 0;  // Equal for the forks of one process. With 0, nothing is shared.
  // 0 until the image is open. Until then it is expected to share a file of the same parent.
  uint64_t file_number = 0;
};

// What one clone of a fork needs on its host.
struct CloneDemand {
  uint32_t core_count = 0;    // 0 if not stated.
  uint64_t memory_bytes = 0;  // Beyond the image. 0 if not stated.
  uint64_t image_bytes = 0;
  uint64_t parent_key = 0;  // See ImageIdentity.
};

// Returns the needs of a fork with `clone_count` clones on one host. A standby has none.
Resources ComputeForkResources(const CloneDemand& demand, uint32_t clone_count);
// What a committed fork takes on its parent's host.
Resources ComputeSnapshotResources(const CloneDemand& demand);

// The sum of the allocations of one host.
class HostUsage {
 public:
  void AddClone(const CloneDemand& demand);
  void AddResources(const Resources& resources, const ImageIdentity& image);
  // Reverts an AddResources with the same arguments.
  void RemoveResources(const Resources& resources, const ImageIdentity& image);

  // Counts a shared image once.
  Resources GetTotal() const;

 private:
  struct Image {
    bool operator==(const Image&) const = default;

    ImageIdentity identity;
    uint64_t size_bytes = 0;
  };

  Resources sum_;
  absl::InlinedVector<Image, 4> images_;  // Open ones first, each kind by descending size.
};

// By host name. A missing host is idle.
using PoolUsage = absl::flat_hash_map<std::string, HostUsage>;

CloneDemand GetCloneDemand(const proto::ActiveFork& fork);
PoolUsage SumPoolUsage(std::span<const proto::ActiveFork> forks);
const HostUsage& GetHostUsage(const PoolUsage& usage, const std::string& host_name);
Resources GetHostCapacity(const proto::HostRecord& record);

// Returns ResourceExhausted with the name of a resource that grows beyond `capacity` when the total
// of a host changes from `current` to `next`.
absl::Status CheckCapacity(const Resources& capacity, const Resources& current,
                           const Resources& next);

// Returns whether a host has room for one more clone. Allocates no memory.
bool CanHoldClone(const Resources& capacity, const HostUsage& usage, const CloneDemand& demand);

}  // namespace flockfork
