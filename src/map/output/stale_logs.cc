#include "map/output/stale_logs.h"

#include <iostream>

namespace flockfork {

absl::Status RenameStaleLogFiles(const std::filesystem::path& working_directory,
                                 const std::set<std::string>& log_file_paths) {
  for (const std::string& log_file_path : log_file_paths) {
    std::error_code error;
    const std::string path = canonical(working_directory / log_file_path, error);
    if (!std::filesystem::is_regular_file(path, error)) continue;
    const std::string stale_path = path + ".stale";
    if (rename(path.c_str(), stale_path.c_str()) == 0) {
      std::cerr << "flockfork: " << path << " is not this job's, and was renamed to " << stale_path
                << "; `flockfork logs` shows what each clone wrote to it\n";
    } else if (errno != ENOENT) {  // A concurrent job may have renamed it.
      return MakeErrnoError("%s is not this job's; remove it, since renaming it failed", path);
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
