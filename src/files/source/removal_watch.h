#pragma once

#include <optional>
#include <string>

#include "files/source/removal_log.h"
#include "process/mount_table.h"

namespace flockfork {

// Learns which of the names that exist at its start are removed. All watches of a process share one
// RemovalLog. Every change of a file on the host costs an event while a watch exists. Thread-safe.
class RemovalWatch {
 public:
  using NameState = RemovalLog::NameState;
  using Names = RemovalLog::Names;

  // Watches the local file systems of `mounts`, whose namespace has the root `root_fd`.
  RemovalWatch(int root_fd, const MountTable& mounts);
  RemovalWatch(const RemovalWatch&) = delete;
  ~RemovalWatch();

  // As in RemovalLog. `directory_handle` is a result of GetFileHandle.
  std::optional<Names> ListRemovedNames(const std::string& directory_handle) const;
  NameState GetNameState(const std::string& directory_handle, const std::string& name) const;
  bool HasAttributeChange(const std::string& file_handle) const;

 private:
  uint64_t start_ = 0;
};

}  // namespace flockfork
