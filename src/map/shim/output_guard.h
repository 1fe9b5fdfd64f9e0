// Keeps the program's output from being lost. Only a clone's standard output is collected.
#pragma once

#include <string_view>

#include "base/status.h"
#include "flockfork.h"
#include "map/shim/descriptors.h"
#include "map/shim_config.h"

namespace flockfork {

// Called at the fork point. Fails unless standard output is still `expected_stdout` and no output
// file is open. Redirects open log files to standard error.
//
// Then flushes standard output and replaces it with a full pipe, so that every byte that any thread
// writes belongs to either `expected_stdout` or the clones, never both. Returns the read end of
// that pipe, which another process must keep open.
absl::StatusOr<UniqueFd> PrepareOutputForFork(const ProcessPolicy& policy, FileId expected_stdout);

// Called in each clone. From then on, the daemon fails the clone if any of its processes writes a
// file that is neither temporary nor a log.
absl::Status ForbidFileOutput(const ProcessPolicy& policy, ff_cluster* cluster);

// Returns whether `path` is one of the names of standard output.
bool IsStdoutPath(std::string_view path);

}  // namespace flockfork
