#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <string>

#include "process/mount_table.h"

namespace flockfork {

// Learns which of the names that exist at its start are deleted or renamed away. Every change of a
// directory on the host costs an event while a watch exists. Thread-safe.
class RemovalWatch {
 public:
  // Watches the local file systems of `mounts`, whose namespace has the root `root_fd`.
  RemovalWatch(int root_fd, const MountTable& mounts);
  RemovalWatch(const RemovalWatch&) = delete;
  ~RemovalWatch();

  using Names = absl::flat_hash_map<std::string, bool>;  // Each with whether it was a directory.

  // `directory_handle` is a result of GetFileHandle.
  Names ListRemovedNames(const std::string& directory_handle) const;
  bool WasRemoved(const std::string& directory_handle, const std::string& name) const;

 private:
  struct Group;

  // Guarded by the group's mutex. Only the first event of a name counts.
  absl::flat_hash_set<size_t> seen_name_hashes_;
  absl::flat_hash_map<std::string, Names> removed_names_by_handle_;
  size_t size_bytes_ = 0;
};

}  // namespace flockfork
