#pragma once

#include <map>
#include <string>

#include "base/status.h"
#include "base/unique_fd.h"
#include "map/resident/file_log_format.h"

namespace flockfork {

// The files that any process of a resident parent's command has read before the fork point.
class LoadedFiles {
 public:
  // Creates the log and exports its path to future children. The process must have one thread.
  absl::Status StartLog();

  // Call it once, when process `parent_pid` has reached its fork point.
  absl::Status FinishLog(pid_t parent_pid);

  // Returns FailedPrecondition, with its path, if a file has changed since the program opened it.
  // Thread-safe after FinishLog.
  absl::Status CheckFilesAreUnchanged() const;

 private:
  struct LoadedFile {
    FileVersion version;
    bool is_written = false;       // By the program, after or while it read the file.
    bool is_temporary = false;     // Deleted before the fork point.
    bool is_in_container = false;  // The path leads elsewhere for this process.
  };

  std::optional<FileVersion> ReadVersion(const std::string& path, bool is_in_container) const;
  void AddEntry(const FileLogEntry& entry, const std::string& path);

  pid_t parent_pid_ = 0;
  UniqueFd log_fd_;
  std::string log_path_;
  std::map<std::string, LoadedFile> files_;
};

}  // namespace flockfork
