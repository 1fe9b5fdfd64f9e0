#pragma once

#include <string>

#include "base/status.h"

namespace flockfork {

// Gives the calling process, which has one thread and the daemon's privileges, the IDs, groups and
// capabilities of a Credentials message.
absl::Status AssumeSubmitterIdentity(const std::string& serialized_credentials);

}  // namespace flockfork
