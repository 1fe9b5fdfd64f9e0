#pragma once

#include <sys/types.h>

#include <functional>
#include <string>

#include "base/status.h"
#include "base/unique_fd.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Opens a path with O_PATH in the guest. The result is the guest's claim.
using GuestPathOpener = std::function<absl::StatusOr<UniqueFd>(const std::string& path)>;

// Describes the namespaces in which a guest differs from its daemon. The kernel reports or
// confirms all of it.
class NamespaceCapture {
 public:
  // While the guest's threads are stopped.
  absl::Status ListNamespaces(pid_t pid, pid_t caller_tid, proto::Confinement& confinement);

  // After the pause, once `descriptor` has its threads. Can block on a file system.
  absl::Status CompleteDescription(const GuestPathOpener& open_in_guest,
                                   proto::Descriptor& descriptor);

 private:
  absl::Status OpenMounts(pid_t tid);
  absl::Status DescribeMounts(const GuestPathOpener& open_in_guest,
                              proto::Descriptor& descriptor) const;

  // Not valid if the guest has the daemon's mounts. They keep referring to the namespace and the
  // root directory of the pause.
  UniqueFd mount_table_;
  UniqueFd root_;
};

}  // namespace flockfork
