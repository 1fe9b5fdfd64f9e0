#pragma once

#include <sys/stat.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/unique_fd.h"
#include "checkpoint/byte_source.h"
#include "checkpoint/files/file_version.h"
#include "checkpoint/files/file_writers.h"
#include "process/file_identity.h"

namespace flockfork {

// A regular file that backs part of an image. The kernel does not freeze files, so a read after the
// pause is valid only if CheckUnchanged succeeds after it.
class SourceFile : public ByteSource {
 public:
  // `fd` may be an O_PATH descriptor. `path` is for messages.
  static absl::StatusOr<std::shared_ptr<SourceFile>> Open(int fd, std::string path);
  ~SourceFile() override;

  int GetFd() const { return fd_.Get(); }
  const std::string& GetPath() const { return path_; }
  const struct stat& GetStatus() const { return status_; }
  uint64_t GetSize() const { return status_.st_size; }

  // Whether a change could escape CheckUnchanged, so that the file must be copied during the pause:
  // it may have a writer, or it changed within the resolution of its timestamps.
  bool IsVolatile() const { return is_volatile_; }
  // Whether the file may have a server, which can hide a change or never respond.
  bool IsRemote() const { return file_system_kind_ == FileSystemKind::kOther; }
  // Whether a remote file changed so recently that a mapping on another machine can still have a
  // dirty page, through which a write sets no timestamp.
  bool MayHaveRemoteWriter() const;
  // See HidesAttributes. Such a file is volatile, and has size 0 if it was opened with O_PATH.
  bool HasHiddenAttributes() const { return has_hidden_attributes_; }

  bool IsOnOverlay() const { return is_on_overlay_; }
  // Whether the file is shared memory or a temporary file, whose contents nobody looks for later.
  bool IsMemoryObject() const;
  // Returns null if a later capture could not prove that the contents are unchanged.
  const std::shared_ptr<const FileVersion>& GetVersion() const { return version_; }

  // Only kBypass, which costs a round trip on a network file system, makes a read valid.
  enum class AttributeCache { kBypass, kUse };
  absl::Status CheckUnchanged(AttributeCache cache = AttributeCache::kBypass) const;

  // Returns the page-aligned parts of `range`, which is in file offsets, that may hold data. The
  // rest are holes.
  std::vector<AddressRange> FindDataRanges(AddressRange range) const;

  // Bytes past the end of the file read as zeros, except in the last page of a memory object, where
  // a mapping can hold data.
  absl::Status ReadBytes(uint64_t offset, std::span<std::byte> destination) override;

 private:
  SourceFile() = default;

  bool MayBeModified() const;
  absl::Status ReadLastPage(uint64_t offset, std::span<std::byte> destination) const;

  UniqueFd fd_;
  std::string path_;
  struct stat status_ {};
  FileSystemKind file_system_kind_ = FileSystemKind::kOther;
  bool is_volatile_ = false;
  bool is_on_overlay_ = false;
  bool has_hidden_attributes_ = false;
  std::shared_ptr<WriterWatch> watch_;  // Set if writes need not set the timestamps.
  std::optional<ModificationWatch> modification_watch_;  // Set on a local file system.
  std::shared_ptr<const FileVersion> version_;
};

}  // namespace flockfork
