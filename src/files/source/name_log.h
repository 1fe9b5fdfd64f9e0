#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <string>
#include <tuple>

#include "base/unique_fd.h"
#include "files/source/removal_watch.h"
#include "proto/files.pb.h"

namespace flockfork {

// Stores the names that a fork has served, for as long as its parent lives. No watch covers the
// time between two forks of a job, so the later one compares its answers with those. Thread-safe.
class NameLog {
 public:
  struct Options {
    std::filesystem::path directory;
    uid_t owner_uid = 0;
    pid_t parent_pid = 0;
  };

  // If `is_backdated`, loads the logs of the owner's forks that began at or just after
  // `fork_time_ns`. Deletes obsolete logs.
  NameLog(const Options& options, int64_t fork_time_ns, bool is_backdated);

  void AppendAnswer(const proto::FileQuery& query, const proto::FileAnswer& answer,
                    bool has_directory_changed) const;

  // These three concern the loaded names in the directory of `query`.
  RemovalWatch::Names ListNames(const proto::FileQuery& query) const;
  // Returns the state of `name` if it is gone, or has a changed file with `attributes`.
  RemovalWatch::NameState GetNameState(const proto::FileQuery& query, const std::string& name,
                                       const proto::FileAttributes& attributes) const;
  bool IsOtherDirectory(const proto::FileQuery& query, const std::string& name,
                        const proto::FileAttributes& attributes) const;

 private:
  using DirectoryId = std::tuple<uint64_t, uint64_t, int64_t>;  // Device, inode and birth time.

  static DirectoryId GetDirectoryId(const proto::FileQuery& query);
  void LoadLog(const std::filesystem::path& path);
  const proto::FileAnswer::Entry* FindEntry(const proto::FileQuery& query,
                                            const std::string& name) const;

  const int64_t fork_time_ns_;
  UniqueFd file_;
  absl::flat_hash_map<DirectoryId, absl::flat_hash_map<std::string, proto::FileAnswer::Entry>>
      entries_by_directory_;
};

}  // namespace flockfork
