#pragma once

#include <sys/types.h>

#include <set>
#include <string>

#include "base/status.h"

namespace flockfork {

// `log_file_paths` are the files that the clones would have overwritten, had their writes not gone
// to their logs. Renames each that exists to an unused NAME.stale, so that it cannot pass for this
// job's. The paths are resolved as by process `pid`, which can be in a container.
absl::Status RenameStaleLogFiles(pid_t pid, const std::set<std::string>& log_file_paths);

}  // namespace flockfork
