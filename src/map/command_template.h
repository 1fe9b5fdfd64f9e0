#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "map/shim_config.h"

namespace flockfork {

struct ExpandedCommand {
  std::vector<std::string> arguments;
  std::vector<ShimInput> inputs;
};

// Replaces {} or {1}, and {2}, in `arguments` with `input_paths`, also inside an argument. The
// paths are the real ones, so a SAM header records the command of an equivalent standalone run.
// Fails if an input is not used, or if its placeholder is part of a longer argument, which may be a
// shell script, and its path has characters that a shell would interpret.
absl::StatusOr<ExpandedCommand> ExpandCommand(const std::vector<std::string>& arguments,
                                              const std::vector<std::string>& input_paths);

}  // namespace flockfork
