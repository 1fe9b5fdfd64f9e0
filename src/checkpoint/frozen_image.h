#pragma once

#include <memory>
#include <vector>

#include "base/time.h"
#include "checkpoint/byte_source.h"
#include "checkpoint/files/file_version.h"
#include "memory/page_source.h"
#include "process/range_set.h"
#include "proto/descriptor.pb.h"

namespace flockfork {

// Where the bytes of a range of the image are.
struct ImageSource {
  std::shared_ptr<ByteSource> bytes;
  uint64_t offset = 0;
  bool is_data_file = false;  // The bytes depend on a file that the parent may want to rewrite.
  std::shared_ptr<const FileVersion> version;   // Of a served file, if it has one.
  std::shared_ptr<ByteSource> unchecked_bytes;  // Of an open file: `bytes` without the check.
};

struct ServedFile {
  PageRange pages;
  std::shared_ptr<const FileVersion> version;
};

// Assigns page indexes to a guest's files and memory, and reads pages. Once it is built, ReadPages
// is thread-safe.
class FrozenImage : public PageSource {
 public:
  // Appends a file whose first `skipped_bytes` the guest has read already.
  proto::FileContents AddServedFile(ImageSource source, uint64_t size_bytes,
                                    uint64_t skipped_bytes);
  // Appends a file that every clone reads in full, and that the standby therefore holds.
  proto::FileContents AddMemoryFile(std::shared_ptr<ByteSource> bytes, uint64_t size_bytes);

  // Appends memory, in ascending order and after all files. `extent` lacks only its first page.
  void AddMemory(ImageSource source, proto::MemoryExtent extent);

  // Appends the file's own bytes for `written_pages`, in ascending order and after all memory.
  void AddOriginalFilePages(ImageSource source, const proto::PageRun& written_pages);

  // Returns the pages of the memory extents that hold `ranges`, which are sorted and aligned.
  google::protobuf::RepeatedPtrField<proto::PageRun> TranslateRanges(
      std::span<const AddressRange> ranges) const;

  // Makes `ranges` read as zeros and records them in the layout.
  void SetZeroRanges(std::span<const AddressRange> ranges);
  // Makes the memory at `ranges`, which need no alignment, read as zeros. Its pages remain data.
  void SetZeroBytes(const RangeSet& ranges);

  // Copies the smallest data files, so that the parent may rewrite them after the fork.
  absl::Status CopySmallFiles();

  // Hashes the smallest of the other open files, so that the parent may append to them. Omits
  // those that would take beyond `deadline`.
  void HashOpenFiles(TimePoint deadline);

  const proto::ImageLayout& GetLayout() const { return layout_; }
  // Returns those that have a version, in the order of their pages.
  const std::vector<ServedFile>& GetServedFiles() const { return served_files_; }

  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override;

 private:
  struct Segment {
    PageRange pages;
    ImageSource source;
  };

  // Returns the smallest segments whose source `is_candidate`, up to `max_page_count` in total.
  std::vector<Segment*> SelectSmallSegments(bool (*is_candidate)(const ImageSource&),
                                            uint64_t max_page_count);
  proto::FileContents AddFile(ImageSource source, uint64_t size_bytes);
  absl::Status ReadSegments(PageIndex first_page, std::span<std::byte> destination) const;

  std::vector<Segment> segments_;
  std::vector<ServedFile> served_files_;
  proto::ImageLayout layout_;
  RangeSet zero_bytes_;  // Offsets in the image.
  uint64_t standby_file_bytes_ = 0;
};

}  // namespace flockfork
