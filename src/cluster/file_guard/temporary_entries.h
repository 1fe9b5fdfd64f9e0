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
  // Call it before the thread `tid` creates the canonical `path`. Returns a descriptor of the
  // parent directory, which this object owns, or -1.
  int AddEntry(pid_t tid, const std::filesystem::path& path);

  // Deletes them recursively, with the credentials of their creator.
  void RemoveEntries() const;

 private:
  struct Directory {
    GuestDirectory handle;
    std::set<std::string> names;
  };

  std::map<std::filesystem::path, Directory> directories_;
};

}  // namespace flockfork
