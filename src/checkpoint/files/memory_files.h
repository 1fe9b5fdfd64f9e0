#pragma once

#include <map>
#include <memory>
#include <optional>
#include <tuple>

#include "checkpoint/files/growing_copy.h"
#include "checkpoint/files/guest_file.h"
#include "checkpoint/files/source_file.h"
#include "checkpoint/frozen_image.h"
#include "checkpoint/pause_copier.h"
#include "process/range_set.h"
#include "system/procfs.h"

namespace flockfork {

// Returns the new element of shared_files, or null if a clone will not use `source` by name.
proto::SharedFile* AddSharedFile(const SourceFile& source, proto::Descriptor& descriptor);

// The shared memory objects and unlinked files that a guest can write. Each clone gets its own
// copy of each, which its descriptors, its mappings and its child processes then share.
class MemoryFileTable {
 public:
  // These ignore files that are not memory objects.
  void AddDescriptor(const std::shared_ptr<SourceFile>& file, const GuestFile& description);
  void AddSharedMapping(const std::shared_ptr<SourceFile>& file, const ProcMapping& mapping,
                        bool is_writable, const RangeSet& scratch_ranges);

  // Copies the objects and lists them in `descriptor`. A large object without a
  // descriptor, no byte of which is mapped twice, is left out, so that it can be paged.
  absl::Status CopyFiles(PauseCopier& copier, proto::Descriptor& descriptor);

  // Completes that list. Call after PauseCopier::StabilizeCopies.
  void AddCopiedFiles(FrozenImage& image, proto::Descriptor& descriptor) const;

  // After CopyFiles, returns the object's index in Descriptor.memory_files.
  std::optional<uint32_t> FindIndex(const SourceFile& file) const;

 private:
  struct Entry {
    std::shared_ptr<SourceFile> file;
    bool is_writable = false;
    bool has_descriptor = false;
    std::vector<AddressRange> readable_ranges;  // File offsets.
    std::vector<AddressRange> scratch_ranges;   // File offsets.
    std::optional<uint32_t> index;
    std::shared_ptr<GrowingCopy> copy;
  };
  // System V segments number their inodes independently of other shared memory.
  using Key = std::tuple<dev_t, ino_t, bool>;

  static Key MakeKey(const SourceFile& file);
  Entry& GetEntry(const std::shared_ptr<SourceFile>& file);

  std::map<Key, Entry> entries_;
};

}  // namespace flockfork
