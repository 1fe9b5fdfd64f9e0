#pragma once

#include <memory>

#include "paging/stored/segment_cache.h"
#include "transport/verifying_page_source.h"

namespace flockfork {

// The pages of an image file. Returns only pages that match their digests, and DataLoss for a
// damaged one. Thread-safe.
class ImageFilePages final : public VerifyingPageSource,
                             public std::enable_shared_from_this<ImageFilePages> {
 public:
  static absl::StatusOr<std::shared_ptr<ImageFilePages>> Create(
      std::shared_ptr<const ImageFileReader> file,
      std::shared_ptr<SegmentBudget> budget = std::make_shared<SegmentBudget>());

  // Returns a reference to this source. While any such reference exists, each block is read from
  // the file only once. Starts to load the image's startup pages.
  std::shared_ptr<PageSource> StartTransfer();

  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override;
  absl::StatusOr<Duration> ReadPagesAndDigests(std::span<const PageIndex> pages,
                                               std::span<std::byte> destination,
                                               std::span<PageDigest> digests) override;

  const SegmentCache& GetCacheForTesting() const { return cache_; }

 private:
  // Consecutive slots of one block, and their position among the pages of a read.
  struct SlotRun {
    uint64_t block_index = 0;
    PageRange slots;
    size_t list_index = 0;
  };

  ImageFilePages(const std::shared_ptr<const ImageFileReader>& file, AnonymousMapping memory,
                 std::shared_ptr<SegmentBudget> budget)
      : file_(file), cache_(file, std::move(memory), std::move(budget)) {}

  // Leaves out the pages that are not data.
  std::vector<SlotRun> ListSlotRuns(std::span<const PageIndex> pages) const;

  const std::shared_ptr<const ImageFileReader> file_;
  SegmentCache cache_;
};

}  // namespace flockfork
