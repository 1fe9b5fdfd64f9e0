// Starts a program as a parent on a host. Shared by `flockfork run` and `flockfork map`.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

struct GuestLaunchOptions {
  std::string host_name;    // Empty selects host0 of a local pool, or else this machine.
  std::string clone_hosts;  // A host list. Empty selects the default.
  bool use_huge_pages = true;
  bool use_common_cpu_features = false;
};

// Adds the library `file_name` of this installation to LD_PRELOAD of the calling process.
absl::Status PreloadLibrary(const std::filesystem::path& file_name);

// Moves the calling process, which must have one thread, onto the host and replaces it with
// `command`, whose first element is searched in PATH. The user, environment, working directory and
// standard streams carry over, as do descriptors that `command` names as /dev/fd/N.
// Returns only on failure.
absl::Status ExecuteGuest(const GuestLaunchOptions& options,
                          const std::vector<std::string>& command);

}  // namespace flockfork
