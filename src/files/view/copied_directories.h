// Tells a nested fork what its parent, a clone on this host, has done to a served directory. Each
// `path` is within the overlay with the number `device`. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "process/mount_table.h"

namespace flockfork {

// `upper_fd` and `lower_fd` stay open until UnregisterOverlay.
void RegisterOverlay(int overlay_fd, int upper_fd, int lower_fd);
void UnregisterOverlay(int upper_fd);

// Whether the directory with `birth_time_ns` is only the upper half of the lower one at `path`.
bool IsCopiedDirectory(dev_t device, const std::string& path, int64_t birth_time_ns);

// The names in the upper layers at a nested fork. All whiteouts share one inode and its timestamps,
// and the deletion of a clone's own file leaves none.
class OverlaySnapshot {
 public:
  using Names = absl::flat_hash_map<std::string, bool>;  // Each with whether it was a directory.

  // Walks the registered overlays among `mounts`.
  OverlaySnapshot(const MountTable& mounts, int64_t fork_time_ns);

  // Returns the names of the fork instant that the directory has lost, or that have another inode.
  // Tests only `name`, unless that is empty. Returns std::nullopt if the directory has changed, and
  // the walk has not recorded it.
  std::optional<Names> ListRemovedNames(dev_t device, const std::string& path,
                                        const std::string& name) const;

 private:
  struct Entry {
    uint64_t inode = 0;
    uint8_t type = 0;          // DT_CHR for a whiteout.
    bool has_commits = false;  // Of a write-ahead log, which its database lacks.
  };
  using Entries = absl::flat_hash_map<std::string, Entry>;

  void RecordLayer(dev_t device);

  const int64_t fork_time_ns_;
  absl::flat_hash_map<std::pair<dev_t, std::string>, Entries> entries_by_directory_;
  bool is_complete_ = true;
};

}  // namespace flockfork
