#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>

#include "process/mount_table.h"

namespace flockfork {

// Learns which of the names that may exist at its start are deleted or renamed away. Beyond its
// limits, it takes a name for removed unless it knows better. Every change of a directory on the
// host costs an event while a watch exists. Thread-safe.
class RemovalWatch {
 public:
  // A later value fails more lookups.
  enum class NameState : uint8_t {
    kNotRemoved,    // Unchanged, or absent at the start.
    kRenameTarget,  // A rename can have replaced it. The kernel does not report that.
    kRemovedFile,   // Anything but a directory. This and the next can have been created again.
    kRemovedDirectory,
  };
  struct Limits {
    size_t max_changed_name_count = 1'800'000;  // Of 17 bytes each, in a table of 2^21 - 1.
    size_t max_removed_name_bytes = size_t{32} << 20;
  };
  using Names = absl::flat_hash_map<std::string, bool>;  // Each with whether it was a directory.

  // Watches the local file systems of `mounts`, whose namespace has the root `root_fd`.
  RemovalWatch(int root_fd, const MountTable& mounts, Limits limits);
  RemovalWatch(const RemovalWatch&) = delete;
  ~RemovalWatch();

  // `directory_handle` is a result of GetFileHandle. Returns std::nullopt if a limit has made the
  // list incomplete.
  std::optional<Names> ListRemovedNames(const std::string& directory_handle) const;
  NameState GetNameState(const std::string& directory_handle, const std::string& name) const;

 private:
  struct Group;

  void RecordChange(uint64_t mask, const std::string& directory_handle, std::string_view name);
  void AddDirectory(const std::string& handle, absl::flat_hash_set<size_t>& handle_hashes);

  const Limits limits_;
  // The rest is guarded by the group's mutex.
  absl::flat_hash_map<size_t, NameState> states_by_name_hash_;
  absl::flat_hash_map<std::string, Names> removed_names_by_handle_;
  size_t removed_name_bytes_ = 0;
  // The directories with a removal that removed_names_by_handle_ lacks, or that has no state.
  absl::flat_hash_set<size_t> unlisted_handle_hashes_;
  absl::flat_hash_set<size_t> untracked_handle_hashes_;
  bool has_lost_events_ = false;  // Any directory can have such a removal.
};

}  // namespace flockfork
