#pragma once

#include <sys/types.h>

#include "base/status.h"
#include "base/unique_fd.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Describes the namespaces in which a guest differs from its daemon. All of it comes from the
// kernel, and none from the guest's code.
class NamespaceCapture {
 public:
  // While the guest's threads are stopped.
  absl::Status ListNamespaces(pid_t pid, pid_t caller_tid, proto::Confinement& confinement);

  // After the pause, once `descriptor` has its threads. Can block on a file system.
  absl::Status CompleteDescription(proto::Descriptor& descriptor);

 private:
  absl::Status OpenMounts(pid_t tid);
  absl::Status DescribeMounts(proto::Descriptor& descriptor) const;

  // Not valid if the guest has the daemon's mounts. They keep referring to the namespace and the
  // root directory of the pause.
  UniqueFd mount_table_;
  UniqueFd root_;
};

}  // namespace flockfork
