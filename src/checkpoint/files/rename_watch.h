#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>

#include "process/mount_table.h"

namespace flockfork {

// Learns which directories are renamed, which their timestamps stop showing once an entry is added.
// All watches of a process share one fanotify group. Thread-safe.
class RenameWatch {
 public:
  RenameWatch();
  RenameWatch(const RenameWatch&) = delete;
  ~RenameWatch();

  // Watches the local file systems of `mounts`, whose namespace has the root `root_fd`.
  void AddFileSystems(int root_fd, const MountTable& mounts);
  void AddFileSystems(const RenameWatch& other);

  // `handle` is a result of GetFileHandle. Returns std::nullopt if `mount` is not watched, and true
  // for all of its directories once events have been lost.
  std::optional<bool> WasRenamed(const MountEntry& mount, const std::string& handle) const;

 private:
  struct Group;

  // Guarded by the group's mutex.
  absl::flat_hash_set<std::string> devices_;
  absl::flat_hash_set<size_t> renamed_handle_hashes_;
  bool has_overflowed_ = false;
};

}  // namespace flockfork
