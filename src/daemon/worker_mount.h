// The daemon's end of protocol/map/worker_directory.h.
#pragma once

#include <filesystem>

#include "base/status.h"
#include "base/unique_fd.h"

namespace flockfork {

// A read-only tree of bind mounts that has no path. It keeps the files of the daemon's own release
// when a package upgrade replaces them. Immutable.
class WorkerMount {
 public:
  // `program_directory` has the programs. Needs CAP_SYS_ADMIN.
  static absl::StatusOr<WorkerMount> Create(const std::filesystem::path& program_directory);

  // Returns an O_PATH descriptor, which leads to no other file of the host.
  absl::StatusOr<UniqueFd> OpenDirectory() const;

 private:
  explicit WorkerMount(UniqueFd tree) : tree_(std::move(tree)) {}

  UniqueFd tree_;
};

}  // namespace flockfork
