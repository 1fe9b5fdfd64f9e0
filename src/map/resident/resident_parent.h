#pragma once

#include <string>
#include <vector>

#include "genomics/profiles/profile_evaluation.h"
#include "map/parent/program_process.h"

namespace flockfork {

struct ResidentParentOptions {
  std::string name;
  std::string admin_socket_path;
  std::vector<std::string> command;  // With placeholders for the inputs.
  ProfileOptions profile_options;
};

// Runs `flockfork serve` until a signal stops it, or until its program or its name is lost. The
// calling process must have one thread and should exit afterwards.
absl::Status ServeResidentParent(const ResidentParentOptions& options,
                                 const CommandExecutor& execute);

}  // namespace flockfork
