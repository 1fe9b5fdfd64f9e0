// Control groups, version 2.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

// The path of a cgroup, which need not exist. `file_name` is an interface file, such as cpu.stat.
class Cgroup {
 public:
  explicit Cgroup(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path& GetPath() const { return path_; }
  Cgroup GetParent() const { return Cgroup(path_.parent_path()); }
  Cgroup GetChild(const std::string& name) const { return Cgroup(path_ / name); }
  std::vector<Cgroup> ListChildren() const;

  struct Setting {
    const char* file_name;
    std::string value;
  };
  // Creates the cgroup unless it exists, and writes `settings` in order.
  absl::Status Create(std::initializer_list<Setting> settings = {}) const;
  // Removes the cgroup and its descendants, except those that have processes.
  void RemoveTree() const;

  // Returns an empty string on failure.
  std::string ReadFile(const char* file_name) const;
  absl::Status WriteFile(const char* file_name, const std::string& value) const;
  // Returns nothing on failure, or for "max".
  std::optional<uint64_t> ReadNumber(const char* file_name) const;
  // Returns the sum of the values of `keys` in a file of "KEY VALUE" lines.
  uint64_t ReadCounters(const char* file_name, std::initializer_list<absl::string_view> keys) const;
  // Returns the memory in use, without the caches that the kernel can drop.
  uint64_t ReadUnreclaimableBytes() const;
  // Rounds `size_bytes` down to MiB. Has no effect if the cgroup does not exist.
  void SetMemoryLimit(const char* file_name, uint64_t size_bytes) const;

 private:
  std::filesystem::path path_;
};

// Returns the cgroups from the root to that of process `pid`, or none if it has no cgroup of
// version 2. `root_directory` contains proc and sys.
std::vector<Cgroup> ListProcessCgroups(pid_t pid,
                                       const std::filesystem::path& root_directory = "/");

}  // namespace flockfork
