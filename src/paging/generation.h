#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <functional>
#include <memory>
#include <stop_token>
#include <vector>

#include "base/unique_fd.h"
#include "memory/clone_userfaultfds.h"
#include "memory/image_mapping.h"
#include "memory/page_source.h"
#include "paging/clone_memory.h"
#include "proto/image.pb.h"
#include "transport/peer_group.h"

namespace flockfork {

struct GenerationConfig {
  GenerationSecret secret;
  proto::ImageLayout layout;  // Has passed ValidateDescriptor.
  uid_t owner_uid = 0;        // Only images of the same user supply pages.
  uint64_t affinity_key = 0;  // Equal for the parents of one user that have loaded the same index.
  // Equal for all launches of one image, and what deltas call it. Empty means `secret.id`.
  std::string image_id;
  bool is_stored = false;  // The image belongs to a detached parent, and may be cached on disk.
  // Its runs are sorted and lie within `layout`. Nothing has checked their base_first_page.
  proto::ImageDelta delta;
  // The sorted mappings that a private mapping of the image file can stand for.
  std::vector<AddressRange> mappable_ranges;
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
  // A host that finds itself in `group.servers` becomes a standby and completes its image.
  virtual void UpdateGroup(PeerGroup group) = 0;

  // Declares that no host with the whole image is left or can return, which shortens the source
  // timeout and adds `reason` to its error. An empty `reason` undoes that. Never blocks.
  virtual void SetSourceLossReason(const std::string& reason) = 0;

  // Like ReadPages, but returns Cancelled instead of waiting on after a stop request.
  virtual absl::Status ReadPagesUntilStopped(PageIndex first_page, std::span<std::byte> destination,
                                             const std::stop_token& stop_token) = 0;
  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) final {
    return ReadPagesUntilStopped(first_page, destination, {});
  }

  // These give a standby the ranges of ImageLayout.standby_excluded_runs. The first serves `range`
  // from `source`. The second, which may be called once, fetches `ranges` and stores each page in
  // `file`, at its offset in the image.
  virtual void AddReopenedPages(PageRange /*range*/,
                                const std::shared_ptr<PageSource>& /*source*/) {}
  virtual void CopyPagesToFile(const std::vector<PageRange>& /*ranges*/, UniqueFd&& /*file*/) {}

  // Returns whether this host has the snapshot, or is a standby that holds the whole image. Of
  // ImageLayout.standby_excluded_runs, only the ranges of CopyPagesToFile count.
  virtual bool IsComplete() const = 0;

  // See the methods of Session.
  virtual bool HasServerReportedMiss() const { return false; }
  virtual bool IsHelpingColdHost() const = 0;

  // Returns what a new process maps. The generation must stay open until that process has ended.
  virtual ImageMapping DescribeImageMapping() const = 0;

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
