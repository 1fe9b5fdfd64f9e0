#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <atomic>
#include <deque>
#include <memory>
#include <span>

#include "memory/anonymous_mapping.h"
#include "memory/image_mapping.h"
#include "paging/cache/backing_file.h"
#include "paging/cache/image_digests.h"
#include "paging/cache/image_record.h"
#include "paging/cache/mapped_extents.h"
#include "paging/image_index.h"
#include "paging/options.h"
#include "paging/page_runs.h"

namespace flockfork {

// The unmodified pages of one image on one host. Thread-safe, except where a method says that
// the image must be idle: no process, transport or other call uses it, but CopyMatchingPages may
// run.
//
// The pages of the mapped extents are in a BackingFile, and all others in the ImageRecord. An image
// can also read the file of an earlier image that is still in use. It then keeps the pages that
// differ in its record too. See journal/host-images.md.
class HostImage {
 public:
  // A block with this many pages is part of a sweep, and gets a huge page.
  static constexpr uint64_t kMinSweptPageCount = kPagesPerHugePage / 4;

  enum class FileAccess { kWritable, kReadOnly };

  // AttachFile must follow.
  HostImage(const proto::ImageRecordHeader& header, std::unique_ptr<ImageRecord> record,
            const PagerOptions& options);

  // `file` is null if there are no mapped extents. If it is not new, InheritPages or RecoverPages
  // must follow.
  absl::Status AttachFile(std::shared_ptr<BackingFile> file, FileAccess access);

  // Returns how many pages InheritPages would find in the file of `base`.
  uint64_t CountInheritablePages(const HostImage& base, const proto::ImageDelta::Base& delta) const;
  // Takes the pages of `base` that `delta` proves equal: without a copy where both images use one
  // file. With kWritable, `base` must be idle and the file's only other user, and is detached from
  // it. Returns false if it left out pages whose copying would take too long.
  bool InheritPages(HostImage& base, const proto::ImageDelta::Base& delta);
  // Adds the digests of inherited pages to the record, which would delay InheritPages.
  void RecordInheritedDigests();
  // Takes those pages of an earlier daemon's record and file that match their digests. Returns the
  // number of the others. The image must be idle.
  uint64_t RecoverPages();

  // Stores those of `pages` that are absent, and returns their number.
  uint64_t WritePages(ConstPageSpan pages, std::span<const PageDigest> digests);

  // A block starts on small pages, so that a single fault neither waits for a huge page nor takes
  // 2 MiB. PromoteBlock moves it to a huge page, and unmaps its small ones from all processes.
  bool CanPromoteBlock(PageRange block) const;
  void PromoteBlock(PageRange block);

  // Writes the pages that have one of `digests` to `target_image`, from its page `first_page` on.
  // Before that, passes their number to `prepare`. Returns the number of pages that are new there.
  uint64_t CopyMatchingPages(HostImage& target_image, PageIndex first_page,
                             std::span<const PageDigest> digests,
                             absl::FunctionRef<void(uint64_t)> prepare);
  // Does the first work of CopyMatchingPages ahead of time.
  void UpdateDigestIndex();

  // Passes the present pages of `range` to `consume`.
  void VisitPages(PageRange range, absl::FunctionRef<void(ConstPageSpan)> consume) const;
  // The same for pages that cannot be evicted: the memory of an open generation.
  void VisitMemoryPages(PageRange range, absl::FunctionRef<void(ConstPageSpan)> consume) const;

  // Frees the present pages of `range` and returns their number. Unless they belong to served
  // files, the image must be idle and the only user of its file.
  uint64_t EvictPages(PageRange range);
  // Evicts one block of which nearly all pages have been lent, unless it is one of the last
  // `retained_count` such blocks. Returns the number of pages.
  uint64_t EvictLentBlock(size_t retained_count);
  // Forgets the file and its pages, without changing it. The image must be idle.
  void DetachFile();

  ImageMapping DescribeMapping() const;

  const ImageRecord& GetRecord() const { return *record_; }
  const ImageDigests& GetDigests() const { return digests_; }
  const ImageIndex& GetIndex() const { return index_; }
  const MappedExtents& GetMappedExtents() const { return extents_; }
  const PageSet& GetPresentPages() const { return present_pages_; }
  // Whether the file has the bytes of `pages` at their addresses.
  bool AreInFile(PageRange pages) const { return file_pages_.Count(pages) == pages.page_count; }
  // Whether a process may map all of the 2 MiB `block` from the file.
  bool IsCompleteHugeBlock(PageRange block) const;
  bool IsFileWritable() const { return file_access_ == FileAccess::kWritable; }
  // The pages that are in the record.
  const PageSet& GetCopiedPages() const { return copied_pages_; }

 private:
  // Calls `visit(pages, base_page, is_same_offset)` for each run that `delta` proves equal to
  // present pages of `base`. `is_same_offset` tells whether the file of `base` has them at the
  // offset at which this image maps them.
  void VisitEqualRuns(const HostImage& base, const proto::ImageDelta::Base& delta,
                      absl::FunctionRef<void(PageRange, PageIndex, bool)> visit) const;
  // Returns the zero pages of huge blocks at whose offsets the file of `base` can have data.
  PageList FindStaleZeroPages(const HostImage& base) const;
  void InheritPromotions(const HostImage& base);
  void PunchUnusedRanges() const;
  void RecoverRun(PageRange run, bool is_in_file, std::span<const PageDigest> expected_digests);
  void DiscardUnverifiedPages(PageRange block);
  void StoreRun(ConstPageSpan pages, bool is_in_file);
  uint64_t GetFileOffset(PageIndex page) const;
  MutablePageSpan GetStorage(PageRange range, bool is_in_file) const;

  const ImageIndex index_;
  const MappedExtents extents_;
  const bool uses_huge_pages_;
  ImageDigests digests_;
  const std::unique_ptr<ImageRecord> record_;
  std::atomic<bool> has_unrecorded_digests_ = false;

  std::shared_ptr<BackingFile> file_;
  FileAccess file_access_ = FileAccess::kWritable;
  // Both have each page at its page index.
  AnonymousMapping file_view_;
  AnonymousMapping copies_;

  // Shared while pages are read, and exclusive while they are removed.
  mutable absl::Mutex removal_mutex_;  // Guards no data.
  PageSet claimed_pages_;              // Present, or being written.
  PageSet present_pages_;
  PageSet copied_pages_;
  PageSet unpromoted_pages_;  // Those that a PromoteBlock of any image can still move.
  PageSet file_pages_;        // Includes those zero pages of huge blocks that are zero in the file.
  std::atomic<uint64_t> write_count_ = 1;
  std::atomic<uint64_t> indexed_write_count_ = 0;

  PageSet lent_pages_;
  absl::Mutex lent_mutex_;
  std::deque<PageRange> lent_blocks_ ABSL_GUARDED_BY(lent_mutex_);
};

}  // namespace flockfork
