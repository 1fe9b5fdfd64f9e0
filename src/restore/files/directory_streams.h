#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "base/unique_fd.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// The listings that a parent has started. An offset in a directory has a meaning only on its own
// file system.
class DirectoryStreams {
 public:
  // Sets the offset of `fd`, the clone's new description of the directory `file`, so that it gives
  // the entries that remain for the parent. `is_private` is as in ProcessView::IsPrivatePath.
  absl::Status RestoreOffset(int fd, const proto::OpenFile& file, bool is_private);

  // Fails if the clone has used a description for which no such offset exists. Thread-safe after
  // the last RestoreOffset.
  absl::Status CheckUse() const;

 private:
  struct UnusableStream {
    std::string path;
    UniqueFd fd;
    int64_t offset = 0;
  };

  std::vector<UnusableStream> unusable_streams_;
};

}  // namespace flockfork
