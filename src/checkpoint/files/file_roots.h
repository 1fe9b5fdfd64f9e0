#pragma once

#include <map>
#include <string>

#include "base/unique_fd.h"
#include "checkpoint/files/rename_watch.h"

namespace flockfork {

// What a parent's host needs to serve the parent's files, also after the parent has exited.
struct FileRoots {
  // A file with an earlier change time has its contents of the fork instant.
  int64_t fork_time_ns = 0;
  bool is_backdated = false;  // If so, `rename_watch` has begun after that time.
  UniqueFd mount_namespace;   // Keeps the mounts attached.
  UniqueFd user_namespace;    // Not valid if it is the daemon's.
  // By path: the root directory, the working directory and those between them, with O_PATH.
  std::map<std::string, UniqueFd> directories;
  RenameWatch rename_watch;
};

}  // namespace flockfork
