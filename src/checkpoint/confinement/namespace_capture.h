#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <string>

#include "base/status.h"
#include "base/unique_fd.h"
#include "checkpoint/files/file_roots.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Opens a path with O_PATH in the guest. The result is the guest's claim.
using GuestPathOpener = std::function<absl::StatusOr<UniqueFd>(const std::string& path)>;

// Describes a guest's mounts, and the namespaces in which it differs from its daemon. The kernel
// reports or confirms all of it.
class NamespaceCapture {
 public:
  // While the guest's threads are stopped.
  absl::Status ListNamespaces(pid_t pid, pid_t caller_tid, proto::Confinement& confinement);

  // After the pause.
  void BackdateFiles(int64_t file_time_ns) { roots_->BackdateFiles(file_time_ns); }

  // After the pause, once `descriptor` has its threads. Can block on a file system.
  absl::Status CompleteDescription(const GuestPathOpener& open_in_guest,
                                   proto::Descriptor& descriptor);

  // Requires that CompleteDescription has succeeded.
  std::shared_ptr<const FileRoots> GetFileRoots() const { return roots_; }

 private:
  absl::Status OpenMounts(pid_t tid);
  absl::Status DescribeMounts(const GuestPathOpener& open_in_guest,
                              proto::Descriptor& descriptor) const;

  void OpenWorkingDirectories(const proto::Descriptor& descriptor) const;

  // These keep referring to the namespace and the root directory of the pause.
  UniqueFd mount_table_;
  const std::shared_ptr<FileRoots> roots_ = std::make_shared<FileRoots>();
};

}  // namespace flockfork
