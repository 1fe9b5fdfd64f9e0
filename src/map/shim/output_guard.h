// Keeps the program's output from being lost. Only a clone's standard output is collected.
#pragma once

#include <string_view>

#include "base/status.h"
#include "flockfork.h"
#include "map/shim/descriptors.h"
#include "map/shim/worker_channel.h"
#include "protocol/map/shim_config.h"

namespace flockfork {

// Returns the error for a process that was started with a pipe or a file as standard output.
absl::Status MakeRedirectionError(const ProcessPolicy& policy);

// Called at the fork point. Fails unless standard output is still `expected_stdout`. Redirects open
// log files to standard error, and detaches the other files that are open for writing and the pipes
// of a launcher.
//
// Then flushes standard output and replaces it with a full pipe, so that every byte that any thread
// writes belongs to either `expected_stdout` or the clones, never both. Returns the read end of
// that pipe, which another process must keep open.
absl::StatusOr<UniqueFd> PrepareOutputForFork(const ProcessPolicy& policy, FileId expected_stdout);

// Called in a task's process. From then on, a file that any of its processes writes, and that is
// neither temporary nor a log, is collected or fails the job.
absl::Status GuardFileOutput(const ProcessPolicy& policy, ff_cluster* cluster,
                             WorkerChannel& channel);

// Returns whether `path` is one of the names of standard output.
bool IsStdoutPath(std::string_view path);

}  // namespace flockfork
