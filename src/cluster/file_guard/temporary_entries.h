#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/file_guard/guest_path.h"

namespace flockfork {

// The temporary files and directories that the processes of one guard have created. Not
// thread-safe.
class TemporaryEntries {
 public:
  // Call it before the thread `tid` creates the canonical `path`.
  void AddEntry(pid_t tid, const std::filesystem::path& path);

  // Call it for each path in or below those entries that the processes write.
  void AddWrittenPath(const std::filesystem::path& path);

  // Deletes the written paths, with the credentials of their creator. Another program can have
  // files in a directory such as /tmp/USER, which only has the mode of a temporary one.
  void RemoveEntries() const;

 private:
  struct Directory {
    GuestDirectory handle;
    std::set<std::string> names;
  };

  void RemoveTree(int directory_fd, const std::filesystem::path& path, int depth) const;

  std::map<std::filesystem::path, Directory> directories_;
  std::set<size_t> written_path_hashes_;
};

}  // namespace flockfork
