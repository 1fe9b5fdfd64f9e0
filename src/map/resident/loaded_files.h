#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/unique_fd.h"
#include "map/resident/database_accesses.h"
#include "map/resident/file_checksums.h"
#include "protocol/map/file_log_format.h"

namespace flockfork {

// The files that any process of a resident parent's command has read before the fork point.
class LoadedFiles {
 public:
  struct ReadFile {
    std::string path;
    uint64_t size_bytes = 0;
    int64_t modification_time_ns = 0;
    bool is_in_container = false;
  };

  // Creates the log and exports its path to future children. The process must have one thread.
  absl::Status StartLog(bool is_for_stored_image);

  // Call it once, when process `parent_pid` has reached its fork point.
  absl::Status FinishLog(pid_t parent_pid);

  // Reads the smallest files, up to `max_total_bytes`, so that a change of only their change time
  // refuses no job. Skips those of an earlier call. Thread-safe after FinishLog.
  void ComputeChecksums(uint64_t max_total_bytes, const std::stop_token& stop_token);

  // Returns FailedPrecondition, with its path, if a file has changed since the program opened it.
  // Thread-safe after FinishLog.
  absl::Status CheckFilesAreUnchanged();

  // Returns the paths, sizes and modification times of the files, which are equal on a host with
  // the same packages and exact copies of the others.
  std::string DescribeFiles() const;

  // These three are valid after FinishLog. The list omits the files that the program has written.
  std::vector<ReadFile> ListReadFiles() const;
  bool IsWrittenByProgram(const std::string& path) const { return is_written_(path); }
  const std::set<std::string>& GetWrittenPaths() const { return written_paths_; }

 private:
  struct LoadedFile {
    FileVersion version;
    bool is_temporary = false;     // Deleted by the program before the fork point.
    bool is_in_container = false;  // The path leads elsewhere for this process.
  };

  std::string LocateFile(const std::string& path, bool is_in_container) const;
  std::optional<FileVersion> ReadVersion(const std::string& path, bool is_in_container) const;
  // Returns the directory of its file system that each mount of the parent shows, by mount ID.
  std::map<uint64_t, std::string> ReadMountRoots() const;
  // With `may_have_changed`, the state at the fork point counts instead of `version`.
  void AddFile(const std::string& path, const FileVersion& version, bool may_have_changed);
  absl::Status AddMappedFiles();

  pid_t parent_pid_ = 0;
  UniqueFd log_fd_;
  std::function<bool(const std::string&)> is_written_;
  std::set<std::string> written_paths_;
  std::map<std::string, LoadedFile> files_;
  FileChecksums checksums_;  // By the keys of files_.
  std::map<std::string, WriteAheadLog> write_ahead_logs_;
  // The results of LocateFile for the paths whose symbolic links the program has resolved itself.
  std::map<std::pair<std::string, bool>, std::string> link_targets_;
  // A bind mount keeps its directory when that is renamed or deleted, but shows it in its root.
  std::map<uint64_t, std::string> mount_roots_;
};

}  // namespace flockfork
