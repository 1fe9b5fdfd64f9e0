// Keeps the program's output from being lost. Only a clone's standard output is collected.
#pragma once

#include <optional>
#include <string>

#include "base/status.h"
#include "map/shim/descriptors.h"
#include "map/shim/program_profile.h"

namespace flockfork {

// Called at the fork point. Fails unless standard output is still `expected_stdout` and no output
// file is open. Redirects open log files to standard error.
//
// Then flushes standard output and replaces it with a full pipe, so that every byte that any thread
// writes belongs to either `expected_stdout` or the clones, never both. Returns the read end of
// that pipe, which another process must keep open.
absl::StatusOr<UniqueFd> PrepareOutputForFork(const ProgramProfile& profile,
                                              FileId expected_stdout);

// Called when a clone opens `path` with `flags` that permit writing. Returns the descriptor whose
// duplicate replaces the file, std::nullopt if the open is harmless, or an error if the program's
// output would be lost.
absl::StatusOr<std::optional<int>> CheckWriteInClone(const ProgramProfile& profile,
                                                     int directory_fd, const std::string& path,
                                                     int flags);

// Called when a clone renames or links a file to `new_path`. Fails if that would turn a temporary
// file into output.
absl::Status CheckRenameInClone(const ProgramProfile& profile, int directory_fd,
                                const std::string& new_path);

// Returns whether `path` is one of the names of standard output.
bool IsStdoutPath(std::string_view path);

}  // namespace flockfork
