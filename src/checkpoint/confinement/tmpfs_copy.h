#pragma once

#include <absl/status/status.h>

#include "proto/descriptor.pb.h"

namespace flockfork {

// Copies the structure of the tmpfs mounts of one guest, from which container runtimes assemble the
// root directory and /dev. A file that cannot be copied becomes one that cannot be opened.
class TmpfsCopier {
 public:
  static constexpr int kMaxFileCountPerMount = 65536;
  static constexpr size_t kMaxFileBytes = size_t{64} << 10;
  static constexpr size_t kMaxContentBytesPerMount = size_t{128} << 10;
  static constexpr size_t kMaxTotalBytes = size_t{16} << 20;

  // Copies only what `credentials` may read.
  explicit TmpfsCopier(const proto::Credentials& credentials) : credentials_(credentials) {}

  // `root_fd` is the root of `mount`, a directory or a file. Refuses a mount with more entries than
  // the limits allow, because a clone would take the rest for absent.
  absl::Status CopyFiles(int root_fd, proto::Mount& mount);

 private:
  void MakeUnopenable(proto::CopiedFile& file, uint64_t size_bytes) const;
  // These two return false if they have omitted an entry.
  bool CopyFile(int fd, const std::string& path, proto::Mount& mount);
  bool CopyDirectory(int root_fd, const std::string& path, proto::Mount& mount);

  const proto::Credentials& credentials_;
  size_t total_bytes_ = 0;
  // Of the current mount.
  size_t content_bytes_ = 0;
  int visited_count_ = 0;
};

}  // namespace flockfork
