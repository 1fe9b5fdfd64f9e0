#pragma once

#include <sys/stat.h>

#include <memory>

#include "checkpoint/files/file_writers.h"

namespace flockfork {

// Identifies the contents that a file had at one capture. Thread-safe.
class FileVersion {
 public:
  // `fd` is a private description of a file that has `status` and no writer. `watch` is null if
  // every write sets the timestamps. Returns null at the limit of open files.
  static std::shared_ptr<const FileVersion> Create(int fd, const struct stat& status,
                                                   FileSystemKind kind,
                                                   std::shared_ptr<WriterWatch> watch);

  // Returns true only if the contents are provably equal. Does not access the file system.
  bool HasSameContents(const FileVersion& other) const;

 private:
  bool HasSeenWriter() const { return watch_ != nullptr && watch_->HasSeenClosedWriter(); }

  struct stat status_ {};
  std::shared_ptr<WriterWatch> watch_;
  UniqueFd mount_reference_;
};

}  // namespace flockfork
