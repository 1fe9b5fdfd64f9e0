#pragma once

#include <sys/stat.h>

#include <memory>
#include <string>

#include "base/unique_fd.h"
#include "checkpoint/byte_source.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

absl::StatusOr<proto::FileIdentity> GetFileIdentity(int fd);

// Opens the file behind `fd` again, as a new open file description.
UniqueFd ReopenFile(int fd, int flags);

// A regular file that backs part of an image. The kernel does not freeze files, so a read after the
// pause is valid only if CheckUnchanged succeeds after it.
class SourceFile : public ByteSource {
 public:
  // `fd` may be an O_PATH descriptor. `path` is for messages.
  static absl::StatusOr<std::shared_ptr<SourceFile>> Open(int fd, std::string path);

  int GetFd() const { return fd_.Get(); }
  const std::string& GetPath() const { return path_; }
  const struct stat& GetStatus() const { return status_; }
  uint64_t GetSize() const { return status_.st_size; }

  // Whether a change could escape CheckUnchanged: someone has the file open for writing, and so
  // may have a shared mapping of it, or it changed within the resolution of its timestamps.
  bool IsVolatile() const { return is_volatile_; }
  // Whether the file is shared memory or a temporary file, whose contents nobody looks for later.
  bool IsMemoryObject() const;

  absl::Status CheckUnchanged() const;

  // Bytes past the end of the file read as zeros.
  absl::Status ReadBytes(uint64_t offset, std::span<std::byte> destination) override;

 private:
  SourceFile() = default;

  UniqueFd fd_;
  std::string path_;
  struct stat status_ {};
  bool is_volatile_ = false;
};

}  // namespace flockfork
