#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

struct MountEntry {
  uint64_t id = 0;
  uint64_t parent_id = 0;
  std::string device;  // With a suffix for an ID-mapped mount, whose files have other owners.
  std::string root;    // The mounted directory or file, within its file system.
  std::string mount_point;
  uint64_t attributes = 0;  // Bits of kMountRestrictions.
  // The peer groups from which mounts propagate to this one: its own, and those of its masters.
  std::vector<uint64_t> peer_group_ids;
  bool is_unbindable = false;
  std::string file_system_type;
  std::string source;
  std::vector<std::string> options;  // Of the file system, without "rw" and "ro".
};

inline constexpr char kAutomountKey[] = "autofs";  // The network key of an unmounted path.

// Identifies the files at a path, on any host.
struct MountKeys {
  // Whether a host has mounted an automatic file system depends only on its recent use.
  bool HasSameFiles(const MountKeys& other) const {
    if (machine_key == other.machine_key) return true;
    if (network_key.empty() || other.network_key.empty()) return false;
    return network_key == other.network_key || network_key == kAutomountKey ||
           other.network_key == kAutomountKey;
  }

  std::string machine_key;
  std::string network_key;
};

// Returns the value for the longest prefix of the absolute `path`, or null.
template <typename Value>
const Value* FindLongestPrefix(const std::map<std::string, Value>& values, absl::string_view path) {
  for (std::string prefix(path);; prefix.resize(std::max<size_t>(prefix.rfind('/'), 1))) {
    if (const auto entry = values.find(prefix); entry != values.end()) return &entry->second;
    if (prefix.size() <= 1 || !prefix.starts_with('/')) return nullptr;
  }
}

// The mounts of a namespace that no other mount covers.
class MountTable {
 public:
  // Parses the text of /proc/PID/mountinfo. The table is empty if the process's root directory is
  // not a mount point.
  explicit MountTable(absl::string_view text);

  // By mount point, so each follows the mounts that enclose it.
  const std::map<std::string, MountEntry>& GetMounts() const { return mounts_; }
  // Returns the mount that contains the absolute `path`. The table must not be empty.
  const MountEntry& FindMount(absl::string_view path) const;
  std::vector<const MountEntry*> ListMountsBelow(const std::string& directory) const;

  // Whether `path` leads to the source of `mount`, which is of another table.
  bool LeadsTo(const std::string& path, const MountEntry& mount) const;
  // Returns such a path.
  std::optional<std::string> FindPath(const MountEntry& mount) const;

  MountKeys GetKeys(const std::string& path) const;

  // Whether this table may hide or protect a path that the others show: it has a mount that neither
  // has, or lacks one that both have.
  bool HasRestriction(const MountTable& daemon, const MountTable& machine) const;

 private:
  bool HasEqualMount(const MountEntry& mount) const;

  std::map<std::string, MountEntry> mounts_;
};

// Parses the open file /proc/PID/mountinfo from its start.
absl::StatusOr<MountTable> ReadMountTable(int mountinfo_fd);

}  // namespace flockfork
