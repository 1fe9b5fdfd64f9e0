// Profiles in TOML. docs/profiles.md describes the format.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "genomics/profiles/program_profile.h"

namespace flockfork {

// Returns the profiles in the order of `text`. An error names `path`, the line and the key.
absl::StatusOr<std::vector<ProgramProfile>> ParseProfiles(std::string_view text,
                                                          const std::string& path);

absl::StatusOr<std::vector<ProgramProfile>> ReadProfileFile(const std::string& path);

}  // namespace flockfork
