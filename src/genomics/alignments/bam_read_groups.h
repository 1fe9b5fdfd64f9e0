#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

// Returns the distinct @RG lines of the BAM files `paths`, in their order.
absl::StatusOr<std::vector<std::string>> ListBamReadGroups(std::span<const std::string> paths);

}  // namespace flockfork
