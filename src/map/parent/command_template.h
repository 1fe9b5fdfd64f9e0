#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "genomics/profiles/profile_evaluation.h"
#include "protocol/map/shim_config.h"

namespace flockfork {

struct ExpandedCommand {
  std::vector<std::string> arguments;
  std::vector<ShimInput> inputs;
  bool names_whole_inputs = true;  // Each input is one regular file.
  bool is_resident = false;
  size_t placeholder_count = 0;
  std::string original_text;  // The arguments and the inputs, as the user has written them.
};

// Replaces {} or {1}, and {2}, in `arguments` with a path for each `--input` value, also inside an
// argument. That is the path of the first lane, so a SAM header records the command of an
// equivalent standalone run. A substitute represents a stream, a file whose suffix might select a
// decoder in the program, and the lanes of an unknown program. Removes the options that decompress
// the input. Fails if an input is not used, or if its placeholder is part of a longer argument,
// which may be a shell script, and its path has characters that a shell would interpret.
absl::StatusOr<ExpandedCommand> ExpandCommand(const std::vector<std::string>& arguments,
                                              const std::vector<std::string>& input_values,
                                              const ProfileOptions& options = {});

// Like ExpandCommand, for inputs that are not known yet. A command with {2} has two.
absl::StatusOr<ExpandedCommand> ExpandResidentCommand(const std::vector<std::string>& arguments,
                                                      const ProfileOptions& options);

}  // namespace flockfork
