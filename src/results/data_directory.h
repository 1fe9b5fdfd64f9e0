#pragma once

#include <absl/status/statusor.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/unique_fd.h"

namespace flockfork {

// One host's results and logs, in one directory for each fork. Thread-safe.
class DataDirectory {
 public:
  // Creates `path` if necessary. Fails if it has another format version.
  static absl::StatusOr<std::unique_ptr<DataDirectory>> Open(const std::filesystem::path& path,
                                                             uint64_t min_free_bytes);

  // Returns ResourceExhausted if less than `min_free_bytes` is free. Hosts refuse new clones then,
  // which leaves the rest of the disk to the results of running ones.
  absl::Status CheckDiskSpace() const;

  // Returns a file without a name, which vanishes when it is closed unless it has been published.
  absl::StatusOr<UniqueFd> CreateUnnamedFile() const;
  // Gives the unnamed file `fd` the name `file_name`, atomically replacing an existing file.
  absl::Status PublishFile(int fd, const std::string& fork_id, const std::string& file_name) const;
  // Makes the names of the published files of `fork_id` durable.
  absl::Status SyncNames(const std::string& fork_id) const;
  // Returns NotFound if the file does not exist.
  absl::StatusOr<UniqueFd> OpenFile(const std::string& fork_id, const std::string& file_name) const;

  struct Entry {
    std::string name;
    std::chrono::seconds age;  // Since the last modification.
  };
  std::vector<Entry> ListForks() const;
  std::vector<Entry> ListFiles(const std::string& fork_id) const;
  absl::Status DeleteFile(const std::string& fork_id, const std::string& file_name) const;
  absl::Status DeleteFork(const std::string& fork_id) const;

  // The ID of the pool that the files belong to; empty in a new directory.
  std::string ReadPoolId() const;
  absl::Status WritePoolId(const std::string& pool_id) const;
  // Moves the files of `fork_id` to the directory `quarantine`, where nothing deletes them.
  absl::Status QuarantineFork(const std::string& fork_id) const;

 private:
  DataDirectory(std::filesystem::path path, uint64_t min_free_bytes)
      : path_(std::move(path)), min_free_bytes_(min_free_bytes) {}
  absl::StatusOr<std::filesystem::path> GetForkPath(const std::string& fork_id) const;

  std::filesystem::path path_;
  uint64_t min_free_bytes_;
};

}  // namespace flockfork
