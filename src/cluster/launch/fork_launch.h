// Starts a fork from a CapturedImage, from the placement to the commit of the member list.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <future>
#include <optional>
#include <string>

#include "cluster/guest_process.h"
#include "cluster/host/fork_table.h"
#include "cluster/launch/captured_image.h"

namespace flockfork {

struct LaunchRequest {
  TimePoint call_time = Clock::now();
  proto::ForkRecord record;    // From MakeForkRecord. Its owner must be that of the image.
  Duration timeout{};          // Of one attempt to start the clones.
  std::string task_host_name;  // The host of record.task_queue_id, unless that is 0.
  // The process that becomes member 0, if any. It need not be the one that was captured.
  std::optional<GuestProcess> parent;
  bool is_nested = false;  // A clone has requested the fork.
  bool ignores_drain = false;
  absl::flat_hash_set<uint64_t> recent_hosts;  // See ParentHistory::ListRecentHosts.
};

// A launch calls exactly one of the last two.
struct LaunchCallbacks {
  // Called on any thread. It has no effect after report_success.
  std::function<bool()> is_abandoned = [] { return false; };
  // A caller that does not get this notice reports failure, so an error prevents the commit.
  std::function<absl::Status()> announce_commit = absl::OkStatus;
  // For an elastic fork, it precedes the start of the clones.
  std::function<void(const MemberIdentity& parent)> report_success;
  // Only once a commit is impossible, which can take as long as etcd has no quorum.
  std::function<void(const absl::Status& error)> report_failure;
};

// Returns once the fork is committed or aborted. This host becomes its coordinator and its memory
// server. Launches of one image can run concurrently.
void LaunchFork(const ClusterContext& context, ForkTable& table, const LaunchRequest& request,
                const SharedCapturedImage& image, const LaunchCallbacks& callbacks);

// An image whose capture is still running. An error of either member fails the launch.
struct PendingImage {
  absl::StatusOr<ImageSummary> summary;
  std::future<absl::StatusOr<SharedCapturedImage>> image;  // Can be empty if `summary` is an error.
};

// The same, but it creates the record and reserves the hosts during the capture. Of the callbacks,
// only is_abandoned runs before the capture has ended.
void LaunchFork(const ClusterContext& context, ForkTable& table, const LaunchRequest& request,
                PendingImage pending, const LaunchCallbacks& callbacks);

}  // namespace flockfork
