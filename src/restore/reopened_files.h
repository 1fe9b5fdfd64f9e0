#pragma once

#include <map>
#include <memory>
#include <string>

#include "checkpoint/byte_source.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// The inherited files that a clone reads from its own host, where nothing freezes them.
class ReopenedFiles {
 public:
  // `fd` is this host's description of `file`, for user `uid`. Returns false if a write to it could
  // go unnoticed, so that the parent's host must serve it.
  bool AddFile(int fd, const proto::OpenFile::RegularFile& file, uid_t uid);

  // Succeeds if every read so far has returned the bytes of the fork instant. Thread-safe after the
  // last AddFile.
  absl::Status CheckUnchanged() const;

 private:
  std::map<std::string, std::shared_ptr<ByteSource>> sources_by_identity_;
};

}  // namespace flockfork
