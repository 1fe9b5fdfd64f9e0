// Only the shim turns a substitute into the reads, and a path that a program derives from it is not
// that of a plain run. See protocol/map/substitute_path.h.
#pragma once
#include <span>

#include "base/status.h"
#include "protocol/map/shim_config.h"

namespace flockfork {

// Returns the index of the input whose substitute the missing `path` names, also through links.
std::optional<uint32_t> FindSubstitute(const ShimConfig& config, int directory_fd,
                                       const char* path);

// Call it for each path that is not opened as an input. Fails for a change in the directory of a
// substitute, and for a read of a supposed mate file there.
absl::Status CheckDerivedPath(const ShimConfig& config, const char* path, bool is_change);

// Call it for each path that a process outside the tasks changes. Fails if `path` has the name of a
// substitute, which is the same for every sample, unless it is temporary or matches `log_patterns`.
absl::Status CheckDerivedName(const ShimConfig& config, int directory_fd, const char* path,
                              std::span<const std::string> log_patterns);

}  // namespace flockfork
