#pragma once

#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

// Executes the program or script of this process again, with `arguments` in place of those after
// argv[0]. Returns only after a failure.
absl::Status RestartProcess(std::vector<std::string> arguments);

}  // namespace flockfork
