// An image file is a header and then the image's data pages, in blocks that can each be verified
// alone. docs/stored-formats.md specifies it.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <vector>

#include "paging/page_runs.h"
#include "paging/stored/file_header.h"
#include "proto/image_file.pb.h"

namespace flockfork {

inline constexpr FileFormat kImageFileFormat{{'F', 'F', 'I', 'M', 'A', 'G', 'E', '\0'}, 1};

// Aligned for O_DIRECT.
struct alignas(kPageSize) ImageFileBlock {
  static constexpr uint64_t kSlotCount = kPageSize / sizeof(PageDigest) - 1;

  MutablePageSpan GetSlots() { return {0, pages}; }

  PageDigest seal;  // Binds `digests` to the file's header and to the block's index.
  std::array<PageDigest, kSlotCount> digests;  // All zeros for an empty slot.
  std::array<std::byte, kSlotCount * kPageSize> pages;
};
static_assert(sizeof(ImageFileBlock) == 512 << 10);

// The unit in which a replica is compressed and read. The header is padded to it.
using ImageFileChunk = std::array<ImageFileBlock, 2>;

// The position of each data page in one image file. Immutable.
class ImageFileGeometry {
 public:
  ImageFileGeometry(const proto::ImageLayout& layout, HeaderExtent header);

  uint64_t GetBlockCount() const;
  // For GetBlockCount(), returns the size of the file.
  uint64_t GetBlockOffset(uint64_t block_index) const {
    return RoundUp(header_.size_bytes, sizeof(ImageFileChunk)) +
           block_index * sizeof(ImageFileBlock);
  }
  // Returns the indexes [first, second) of the blocks that have the data pages of `range`.
  std::pair<uint64_t, uint64_t> FindBlocks(PageRange range) const;
  // Calls `visit(pages, slots)` for each run of consecutive pages of the block.
  void VisitBlockRuns(uint64_t block_index,
                      absl::FunctionRef<void(PageRange, PageRange)> visit) const;

  PageDigest ComputeSeal(uint64_t block_index, const ImageFileBlock& block) const;
  // Empties each slot whose page or digest is damaged. Returns whether no page is missing.
  bool VerifyBlock(uint64_t block_index, ImageFileBlock& block) const;

 private:
  struct Run {
    PageRange pages;
    uint64_t end_rank = 0;  // The number of data pages below the end of `pages`.
  };

  uint64_t CountDataPagesBelow(PageIndex page) const;

  HeaderExtent header_;
  std::vector<Run> runs_;
  uint64_t data_page_count_ = 0;
};

// Reads the header into `header`. Returns DataLoss if it is damaged or has another `image_id`.
absl::StatusOr<ImageFileGeometry> ReadImageFileHeader(const ReadAtFunction& read_at,
                                                      const std::string& image_id,
                                                      proto::ImageFileHeader& header);

}  // namespace flockfork
