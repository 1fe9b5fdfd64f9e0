#include "output/stale_logs.h"

#include <filesystem>
#include <iostream>

#include "output/path_lock.h"
#include "system/procfs.h"

namespace flockfork {

absl::Status RenameStaleLogFiles(pid_t pid, const std::set<std::string>& log_file_paths) {
  if (log_file_paths.empty()) return absl::OkStatus();
  FF_ASSIGN_OR_RETURN(const std::filesystem::path working_directory, ReadProcLink(pid, "cwd"));
  const std::string root = GetProcPath(pid, "root");
  for (const std::string& log_file_path : log_file_paths) {
    const std::string path = ResolvePathOfProcess(pid, working_directory / log_file_path);
    std::error_code error;
    if (!is_regular_file(std::filesystem::symlink_status(root + path, error))) continue;
    const absl::StatusOr<std::string> suffix = RenameToStaleName(root + path);
    if (suffix.ok()) {
      std::cerr << "flockfork: " << path << " is not this job's, and was renamed to " << path
                << *suffix << "; `flockfork logs` shows what each clone wrote to it\n";
    } else if (!absl::IsNotFound(suffix.status())) {  // A concurrent job may have renamed it.
      return AddContext(suffix.status(),
                        path + " is not this job's; remove it, since renaming it failed");
    }
  }
  return absl::OkStatus();
}

}  // namespace flockfork
