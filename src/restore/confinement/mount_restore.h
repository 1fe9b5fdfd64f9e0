#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/status.h"
#include "base/unique_fd.h"
#include "files/view/process_view.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

struct MountRequest {
  std::shared_ptr<ProcessView> view;
  proto::Credentials credentials;
  std::string socket_path;  // The daemon's guest socket, which the clone gets too. Optional.
  UniqueFd mount_namespace;
  // By mount point, the result of the clone's fsopen(2) for each procfs that has options.
  std::map<std::string, UniqueFd> procfs_contexts;
};

// Builds the mounts of the view's plan, and returns their root directory. The
// calling thread stays in the clone's mount namespace, so it must exit afterwards. Can block on a
// file system.
absl::StatusOr<UniqueFd> RestoreMounts(const MountRequest& request);

// Removes every mount outside the tree of `root_fd` from the namespace, in which the kernel would
// let the clone mount a procfs or sysfs without masks as long as one exists anywhere. Runs on the
// thread that has called RestoreMounts.
absl::Status DetachHostMounts(int root_fd);

}  // namespace flockfork
