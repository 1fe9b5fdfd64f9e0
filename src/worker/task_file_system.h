// The worker's end of base/file_delegation.h.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <vector>

#include "base/unique_fd.h"
#include "protocol/file_delegation.h"
#include "protocol/map/task_output.h"

namespace flockfork {

// The files that one run of a task writes. They are stored under their absolute paths in a private
// tmpfs, and hide the host's files of the same path. Not thread-safe.
class TaskFileSystem {
 public:
  absl::Status AttachSocket(UniqueFd socket);

  // Returns -1 before AttachSocket, and once the task's processes have ended.
  int GetSocketFd() const { return socket_.Get(); }

  // Call it when the socket is readable.
  absl::Status ServeRequest();

  // Subtracts the files' sizes from `max_encoded_bytes`. Returns FailedPrecondition if they exceed
  // it.
  absl::StatusOr<std::vector<TaskFile>> ReadFiles(size_t& max_encoded_bytes) const;

  // Like ReadFiles, for the temporary files that the task has left and that are not empty. The base
  // name of each has its path in the temporary directory, with "%2F" for a slash.
  absl::StatusOr<std::vector<TaskFile>> ReadTemporaryFiles(size_t& max_encoded_bytes) const;

  const std::set<std::string>& GetLogFilePaths() const { return log_file_paths_; }

 private:
  file_delegation::Reply HideEntry(const std::string& path);
  void HideRenamedEntry(const std::filesystem::path& path);
  bool IsHidden(std::filesystem::path path) const;
  std::filesystem::path GetPrivatePath(const std::string& path) const;

  UniqueFd socket_;
  UniqueFd root_;
  std::set<std::string> hidden_paths_;  // The host's entries that the task has deleted or renamed.
  std::set<std::string> log_file_paths_;  // As in TaskOutput.
  std::set<std::string> replaced_paths_;  // See TaskFile::replaces_host_file.
  std::set<std::string> renamed_paths_;   // The host's files that the task has moved elsewhere.
  std::set<std::filesystem::path> temporary_paths_;
  // Their parent directories, which can be in a tmpfs that only the task has mounted.
  std::map<std::filesystem::path, UniqueFd> temporary_directories_;
};

}  // namespace flockfork
