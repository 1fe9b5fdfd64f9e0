#pragma once

#include <map>
#include <string>

#include "base/status.h"
#include "base/unique_fd.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

struct MountRequest {
  google::protobuf::RepeatedPtrField<proto::Mount> mounts;
  proto::Credentials credentials;
  std::string socket_path;  // The daemon's guest socket, which the clone gets too. Optional.
  UniqueFd mount_namespace;
  // By mount point, the result of the clone's fsopen(2) for each procfs that has options.
  std::map<std::string, UniqueFd> procfs_contexts;
};

// Rebuilds the parent's mounts from the paths of this host, and returns their root directory. The
// calling thread stays in the clone's mount namespace, so it must exit afterwards. Can block on a
// file system.
absl::StatusOr<UniqueFd> RestoreMounts(const MountRequest& request);

}  // namespace flockfork
