#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <optional>
#include <string>

namespace flockfork {

// Learns which directories are renamed, which their timestamps stop showing once an entry is added.
// All watches of a process share one fanotify group. Thread-safe.
class RenameWatch {
 public:
  RenameWatch();
  RenameWatch(const RenameWatch&) = delete;
  ~RenameWatch();

  // Watches the local file system of `path`, which is relative to `directory_fd`.
  void AddFileSystem(int directory_fd, const std::string& path);
  void AddFileSystems(const RenameWatch& other);

  // `handle` is a result of GetFileHandle. Returns std::nullopt if the file system is not watched,
  // and true for all of its directories once events have been lost.
  std::optional<bool> WasRenamed(dev_t device, const std::string& handle) const;

 private:
  class Group;

  // Guarded by the group's mutex.
  absl::flat_hash_set<dev_t> devices_;
  absl::flat_hash_set<size_t> renamed_handle_hashes_;
  bool has_overflowed_ = false;
};

// Returns an empty string if the file system has no handles. `name` can be empty.
std::string GetFileHandle(int directory_fd, const char* name);

}  // namespace flockfork
