#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

struct ReadGroup {
  std::string id;
  std::string line;  // With real tabs, and without a line end.
};

// Parses the values of --read-group: none, one, or one for each of `lane_count` lanes.
absl::StatusOr<std::vector<ReadGroup>> ParseReadGroups(std::span<const std::string> values,
                                                       size_t lane_count);

}  // namespace flockfork
