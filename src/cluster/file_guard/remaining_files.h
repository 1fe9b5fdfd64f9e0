#pragma once

#include <string>
#include <vector>

#include "cluster/file_guard/file_changes.h"

namespace flockfork {

// Visits the regular files that processes without a file guard have left in `layers`, as outputs.
// Omits caches, and the entries of `temporary_directories` that have the mode of mkstemp(3) or
// mkdtemp(3). The processes must have ended.
absl::Status VisitRemainingFiles(const PrivateLayers& layers, const proto::Credentials& credentials,
                                 const std::vector<std::string>& temporary_directories,
                                 FileChanges::Visitor visit);

}  // namespace flockfork
