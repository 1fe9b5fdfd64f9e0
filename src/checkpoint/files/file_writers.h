// Finds the writes that a file's timestamps do not show. journal/file-changes.md has the argument.
#pragma once

#include <absl/synchronization/mutex.h>

#include <memory>

#include "base/unique_fd.h"

namespace flockfork {

enum class FileSystemKind {
  kLocal,  // A write sets the timestamps first, once the writer has a clean page.
  kImmutable,
  kInMemory,  // A write through a mapping sets no timestamp.
  kOther,     // Such as NFS or FUSE. Timestamps can miss a write, and an access can block for ever.
};

// Returns the f_type of statfs(2), or 0.
int64_t GetFileSystemType(int fd);
FileSystemKind GetFileSystemKind(int fd);

// Whether a process of this host may be able to write the file without opening it and without
// setting its timestamps. `is_private_description` says that `fd` is open for reading and shared
// with no other process.
bool MayHaveHiddenWriters(int fd, FileSystemKind kind, bool is_private_description);

// Tells a write to a local file whose modification time was set back from a change of its names or
// permissions. Unlike WriterWatch, it needs no inotify instance of its own. Thread-safe.
class ModificationWatch {
 public:
  // `fd` is a private description that outlives this object.
  explicit ModificationWatch(int fd);
  ModificationWatch(const ModificationWatch&) = delete;
  ~ModificationWatch();

  // Whether the file has been truncated or open for writing since the construction. Always true if
  // a limit of inotify(7) was reached.
  bool MayBeModified() const;

 private:
  const int fd_;
  const int watch_descriptor_;
};

// Detects that a process opens a file for writing. Thread-safe.
class WriterWatch {
 public:
  // Returns null at the limits of inotify(7). `fd` is a private description that stays open for
  // as long as HasSeenWriter is called.
  static std::unique_ptr<WriterWatch> Create(int fd);

  // Whether the file has been opened for writing since Create.
  bool HasSeenWriter();
  // Like HasSeenWriter, but can miss a writer that still has the file open or mapped.
  bool HasSeenClosedWriter();

 private:
  WriterWatch(int fd, UniqueFd events) : fd_(fd), events_(std::move(events)) {}

  void ReadEvents() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const int fd_;
  const UniqueFd events_;
  absl::Mutex mutex_;
  bool has_seen_writer_ ABSL_GUARDED_BY(mutex_) = false;
  bool has_unprobed_open_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace flockfork
