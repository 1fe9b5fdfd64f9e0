#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "base/status.h"

namespace flockfork {

// `log_file_paths` are the files that the clones would have overwritten, had their writes not gone
// to their logs. Renames each that exists to NAME.stale, so that it cannot pass for this job's.
absl::Status RenameStaleLogFiles(const std::filesystem::path& working_directory,
                                 const std::set<std::string>& log_file_paths);

}  // namespace flockfork
