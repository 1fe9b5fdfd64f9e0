// Lanes that are read through src/storage.
#pragma once

#include "genomics/lanes/lane_file.h"

namespace flockfork {

std::unique_ptr<LaneFile> OpenStoredLane(const proto::Location& location,
                                         std::function<StorageAccess()> get_access);

absl::StatusOr<std::unique_ptr<LaneFile>> OpenUrlLane(const std::string& url, JobStorage& storage);

// Returns whether other hosts can be expected to read `location` without the controller's host.
bool IsInSharedStorage(const proto::Location& location);

}  // namespace flockfork
