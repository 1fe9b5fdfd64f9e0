#pragma once

#include <absl/status/statusor.h>

#include <algorithm>
#include <map>
#include <memory>
#include <string>

#include "base/unique_fd.h"
#include "checkpoint/files/mount_watch.h"
#include "checkpoint/files/rename_watch.h"

namespace flockfork {

// What a parent's host needs to serve the parent's files, also after the parent has exited.
struct FileRoots {
  // Files that have changed since `file_time_ns` are not served.
  void BackdateFiles(int64_t file_time_ns) {
    fork_time_ns = std::min(fork_time_ns, file_time_ns);
    is_backdated = true;
  }

  // A file with an earlier change time has its contents of the fork instant.
  int64_t fork_time_ns = 0;
  bool is_backdated = false;  // If so, `rename_watch` has begun after that time.
  UniqueFd mount_namespace;   // Keeps the mounts attached.
  UniqueFd user_namespace;    // Not valid if it is the daemon's.
  // By path: the root directory, the working directory and those between them, with O_PATH.
  std::map<std::string, UniqueFd> directories;
  RenameWatch rename_watch;
  std::shared_ptr<MountWatch> mount_watch;   // Null for a stored image.
  MountWatch::SuperblockIds superblock_ids;  // Of the fork instant.
};

// File timestamps come from a clock that advances once a tick. After this wait, a file that was
// written before `time` is older than any that is written later.
void WaitForFileClock(const timespec& time);

// Returns `roots` with a fork instant of now, or of `file_time_ns` unless that is 0.
absl::StatusOr<std::shared_ptr<const FileRoots>> RenewFileRoots(const FileRoots& roots,
                                                                int64_t file_time_ns);

}  // namespace flockfork
