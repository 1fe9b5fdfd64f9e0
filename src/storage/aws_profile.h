#pragma once

#include <map>
#include <string>

#include "base/status.h"

namespace flockfork {

using AwsProfile = std::map<std::string, std::string>;

// Returns the first of these environment variables that is not empty, or nothing.
std::string ReadFirstVariable(std::initializer_list<const char*> names);

// Returns the settings of AWS_PROFILE, or else of the default profile, from ~/.aws/config and
// ~/.aws/credentials or from the files that AWS's variables name.
absl::StatusOr<AwsProfile> ReadAwsProfile();

}  // namespace flockfork
