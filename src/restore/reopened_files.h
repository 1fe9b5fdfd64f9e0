#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <memory>
#include <string>

#include "base/page_source.h"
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

// Whether `file` should be served even on a host that has it. A change fails an attempt that has
// reopened a file, and a recently written one, such as a log, is likely to change again.
bool IsLikelyToChange(const proto::OpenFile::RegularFile& file);

// The pages of a clone's served files. They come from this host's file while that is unchanged, and
// otherwise from the image.
class ServedFilePages : public PageSource {
 public:
  explicit ServedFilePages(std::shared_ptr<PageSource> image) : image_(std::move(image)) {}

  // The arguments are those of ReopenedFiles::AddFile.
  void AddHostFile(int fd, const proto::OpenFile::RegularFile& file, uid_t uid);

  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override;

 private:
  struct HostFile {
    PageIndex first_page = 0;
    std::shared_ptr<ByteSource> bytes;
  };

  // The result has no bytes unless one file contains `pages`.
  HostFile FindHostFile(PageRange pages);

  const std::shared_ptr<PageSource> image_;
  absl::Mutex mutex_;
  std::map<PageIndex, HostFile> files_by_end_page_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
