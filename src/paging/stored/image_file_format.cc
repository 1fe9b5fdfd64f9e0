#include "paging/stored/image_file_format.h"

#include <absl/strings/escaping.h>
#include <openssl/sha.h>

#include "base/status.h"
#include "paging/image_index.h"

namespace flockfork {
namespace {

constexpr uint64_t kSlotCount = ImageFileBlock::kSlotCount;

}  // namespace

ImageFileGeometry::ImageFileGeometry(const proto::ImageLayout& layout, HeaderExtent header)
    : header_(header) {
  const ImageIndex index(layout);
  for (const PageRange pages : index.GetDataPages().ListRuns()) {
    data_page_count_ += pages.page_count;
    runs_.push_back({pages, data_page_count_});
  }
}

uint64_t ImageFileGeometry::GetBlockCount() const {
  return RoundUp(data_page_count_, kSlotCount) / kSlotCount;
}

uint64_t ImageFileGeometry::CountDataPagesBelow(PageIndex page) const {
  const auto run = std::ranges::upper_bound(runs_, page, {},
                                            [](const Run& other) { return other.pages.GetEnd(); });
  if (run == runs_.end()) return data_page_count_;
  return run->end_rank - std::min(run->pages.GetEnd() - page, run->pages.page_count);
}

std::pair<uint64_t, uint64_t> ImageFileGeometry::FindBlocks(PageRange range) const {
  const uint64_t first_rank = CountDataPagesBelow(range.first_page);
  const uint64_t end_rank = CountDataPagesBelow(range.GetEnd());
  if (first_rank == end_rank) return {};
  return {first_rank / kSlotCount, RoundUp(end_rank, kSlotCount) / kSlotCount};
}

void ImageFileGeometry::VisitBlockRuns(uint64_t block_index,
                                       absl::FunctionRef<void(PageRange, PageRange)> visit) const {
  const uint64_t first_rank = block_index * kSlotCount;
  const uint64_t end_rank = std::min(first_rank + kSlotCount, data_page_count_);
  auto run = std::ranges::upper_bound(runs_, first_rank, {}, &Run::end_rank);
  for (uint64_t rank = first_rank; rank < end_rank; rank = run++->end_rank) {
    const uint64_t page_count = std::min(run->end_rank, end_rank) - rank;
    visit({run->pages.GetEnd() - (run->end_rank - rank), page_count},
          {rank - first_rank, page_count});
  }
}

PageDigest ImageFileGeometry::ComputeSeal(uint64_t block_index, const ImageFileBlock& block) const {
  const struct {
    PageDigest header_digest;
    uint64_t block_index;
    decltype(block.digests) digests;
  } input{header_.digest, block_index, block.digests};
  static_assert(std::has_unique_object_representations_v<decltype(input)>);
  PageDigest seal;
  SHA256(reinterpret_cast<const uint8_t*>(&input), sizeof input, seal.data());
  return seal;
}

bool ImageFileGeometry::VerifyBlock(uint64_t block_index, ImageFileBlock& block) const {
  if (block.seal != ComputeSeal(block_index, block)) {
    block.digests = {};
    return false;
  }
  const uint64_t slot_count = std::min(kSlotCount, data_page_count_ - block_index * kSlotCount);
  decltype(block.digests) actual_digests{};
  ComputePageDigests(block.GetSlots().Slice({0, slot_count}).bytes,
                     std::span(actual_digests).first(slot_count));
  if (actual_digests == block.digests) return true;
  for (size_t slot = 0; slot < kSlotCount; ++slot) {
    if (block.digests[slot] != actual_digests[slot]) block.digests[slot] = {};
  }
  return false;
}

absl::StatusOr<ImageFileGeometry> ReadImageFileHeader(const ReadAtFunction& read_at,
                                                      const std::string& image_id,
                                                      proto::ImageFileHeader& header) {
  FF_ASSIGN_OR_RETURN(const HeaderExtent extent, ReadFileHeader(kImageFileFormat, read_at, header));
  if (header.image_id() != image_id) {
    return absl::DataLossError(absl::StrFormat("the image file has image_id %s instead of %s",
                                               absl::BytesToHexString(header.image_id()),
                                               absl::BytesToHexString(image_id)));
  }
  return ImageFileGeometry(header.layout(), extent);
}

}  // namespace flockfork
