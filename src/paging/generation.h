#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <memory>

#include "base/clone_userfaultfds.h"
#include "base/page_source.h"
#include "paging/clone_memory.h"
#include "proto/image.pb.h"
#include "transport/peer_group.h"

namespace flockfork {

struct GenerationConfig {
  GenerationSecret secret;
  proto::ImageLayout layout;  // Has passed ValidateDescriptor.
  uid_t owner_uid = 0;        // Selects the reuse cache.
  uint64_t affinity_key = 0;  // Equal for the parents of one user that have loaded the same index.
  // Its runs are sorted and lie within `layout`. Nothing has checked their base_first_page.
  proto::ImageDelta delta;
  PeerGroup group;
  // Set only on the parent's host, where no clone can be attached.
  std::shared_ptr<PageSource> snapshot;
};

// One host's part in the distribution of one frozen image. Thread-safe. The host leaves the peer
// group when the last reference is dropped; each CloneMemory holds one.
//
// ReadPages blocks until the pages have arrived, and returns Unavailable once no page has arrived
// for the source timeout.
class Generation : public PageSource {
 public:
  // A host that finds itself in `group.servers` becomes a standby and completes its copy.
  virtual void UpdateGroup(PeerGroup group) = 0;

  // Declares that no host with the whole image is left or can return, which shortens the source
  // timeout and adds `reason` to its error. An empty `reason` undoes that. Never blocks.
  virtual void SetSourceLossReason(const std::string& reason) = 0;

  // Makes a host that is about to become a standby keep its copy in an unnamed file in `directory`
  // instead of in memory. Returns ResourceExhausted unless that leaves `min_free_bytes` free.
  virtual absl::Status StartStandbyCopyOnDisk(const std::filesystem::path& directory,
                                              uint64_t min_free_bytes) = 0;

  // Returns whether this host has the snapshot, or is a standby that holds the whole image.
  virtual bool IsComplete() const = 0;

  // Returns whether the cache gains from a SpliceHelper in the clones of this generation.
  virtual bool NeedsSpliceHelper() const = 0;

  // Starts serving `userfaultfds`, with which the layout's memory extents are registered. `pid`
  // owns that memory, has run no guest code, and sees its own PID namespace in /proc. SIGKILL to
  // `kill_pidfd`, which is duplicated, must end that namespace.
  //
  // `on_failure` runs at most once, on a pager thread, just before the pager kills the clone. Its
  // status is Unavailable if a fault got no page for the source timeout; any other code is a
  // failure of this attempt only. It must not block or destroy the CloneMemory.
  virtual absl::StatusOr<std::unique_ptr<CloneMemory>> AttachClone(
      CloneUserfaultfds userfaultfds, pid_t pid, int kill_pidfd,
      std::function<void(absl::Status)> on_failure) = 0;
};

}  // namespace flockfork
