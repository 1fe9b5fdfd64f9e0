#include "paging/stored/image_file.h"

#include "base/file_io.h"
#include "base/status.h"

namespace flockfork {
namespace {

constexpr uint64_t kBlocksPerChunk = std::tuple_size_v<ImageFileChunk>;

}  // namespace

ImageFileEncoder::ImageFileEncoder(const proto::ImageFileHeader& header,
                                   std::shared_ptr<PageSource> pages)
    : pages_(std::move(pages)),
      header_(EncodeFileHeader(kImageFileFormat, header)),
      geometry_(header.layout(), header_.extent) {
  header_.bytes.resize(geometry_.GetBlockOffset(0));
  unread_bytes_ = header_.bytes;
}

absl::StatusOr<size_t> ImageFileEncoder::ReadBytes(std::span<std::byte> destination) {
  size_t total_bytes = 0;
  while (total_bytes < destination.size()) {
    if (unread_bytes_.empty()) {
      if (next_block_index_ == geometry_.GetBlockCount()) break;
      FF_RETURN_IF_ERROR(EncodeNextBlock());
    }
    const size_t size_bytes = std::min(unread_bytes_.size(), destination.size() - total_bytes);
    std::ranges::copy(unread_bytes_.first(size_bytes), destination.subspan(total_bytes).begin());
    unread_bytes_ = unread_bytes_.subspan(size_bytes);
    total_bytes += size_bytes;
  }
  return total_bytes;
}

absl::Status ImageFileEncoder::EncodeNextBlock() {
  absl::Status status;
  uint64_t slot_count = 0;
  geometry_.VisitBlockRuns(next_block_index_, [&](PageRange pages, PageRange slots) {
    if (status.ok()) {
      status = pages_->ReadPages(pages.first_page, block_->GetSlots().Slice(slots).bytes);
    }
    slot_count = slots.GetEnd();
  });
  FF_RETURN_IF_ERROR(status);
  std::ranges::fill(std::span(block_->pages).subspan(slot_count * kPageSize), std::byte{0});
  block_->digests = {};
  ComputePageDigests(block_->GetSlots().Slice({0, slot_count}).bytes,
                     std::span(block_->digests).first(slot_count));
  block_->seal = geometry_.ComputeSeal(next_block_index_++, *block_);
  unread_bytes_ = std::as_bytes(std::span(block_.get(), 1));
  return absl::OkStatus();
}

absl::StatusOr<std::shared_ptr<ImageFileReader>> ImageFileReader::Open(
    ReadAtFunction read_at, const std::string& image_id) {
  proto::ImageFileHeader header;
  FF_ASSIGN_OR_RETURN(ImageFileGeometry geometry, ReadImageFileHeader(read_at, image_id, header));
  return std::shared_ptr<ImageFileReader>(
      new ImageFileReader(std::move(read_at), std::move(header), std::move(geometry)));
}

absl::StatusOr<std::shared_ptr<ImageFileReader>> ImageFileReader::Open(
    UniqueFd file, const std::string& image_id) {
  const auto shared_file = std::make_shared<UniqueFd>(std::move(file));
  return Open(
      [shared_file](uint64_t offset, std::span<std::byte> destination) {
        return ReadFullyAt(shared_file->Get(), offset, destination);
      },
      image_id);
}

absl::Status ImageFileReader::ReadPages(PageIndex first_page, std::span<std::byte> destination) {
  const MutablePageSpan output{first_page, destination};
  const PageRange range = output.GetRange();
  if (range.GetEnd() > header_.layout().page_count()) {
    return absl::OutOfRangeError(
        absl::StrFormat("pages [%d, %d) exceed the image", range.first_page, range.GetEnd()));
  }
  PageIndex next_page = first_page;
  const auto zero_pages_below = [&](PageIndex end) {
    std::ranges::fill(output.Slice({next_page, end - next_page}).bytes, std::byte{0});
  };
  for (auto [index, end_index] = geometry_.FindBlocks(range); index < end_index; ++index) {
    const uint64_t chunk_index = index / kBlocksPerChunk;
    CacheEntry& entry = cache_[chunk_index % cache_.size()];
    const absl::MutexLock lock(&entry.mutex);
    if (entry.chunk_index != chunk_index) {
      if (entry.chunk == nullptr) entry.chunk = std::make_unique<ImageFileChunk>();
      entry.chunk_index.reset();
      FF_RETURN_IF_ERROR(ReadChunk(chunk_index, *entry.chunk));
      entry.chunk_index = chunk_index;
    }
    const std::span<const std::byte> block_bytes = (*entry.chunk)[index % kBlocksPerChunk].pages;
    geometry_.VisitBlockRuns(index, [&](PageRange pages, PageRange slots) {
      const PageRange part = IntersectRanges(pages, range);
      if (part.page_count == 0) return;
      zero_pages_below(part.first_page);
      const ConstPageSpan source{pages.first_page,
                                 block_bytes.subspan(slots.first_page * kPageSize)};
      std::ranges::copy(source.Slice(part).bytes, output.Slice(part).bytes.begin());
      next_page = part.GetEnd();
    });
  }
  zero_pages_below(range.GetEnd());
  return absl::OkStatus();
}

absl::Status ImageFileReader::VerifyAllBlocks() const {
  const auto chunk = std::make_unique<ImageFileChunk>();
  for (uint64_t index = 0; index * kBlocksPerChunk < geometry_.GetBlockCount(); ++index) {
    FF_RETURN_IF_ERROR(ReadChunk(index, *chunk));
  }
  return absl::OkStatus();
}

absl::Status ImageFileReader::ReadChunk(uint64_t chunk_index, ImageFileChunk& chunk) const {
  uint64_t block_index = chunk_index * kBlocksPerChunk;
  const std::span<ImageFileBlock> blocks =
      std::span(chunk).first(std::min(kBlocksPerChunk, geometry_.GetBlockCount() - block_index));
  FF_RETURN_IF_ERROR(
      ReadExactly(read_at_, geometry_.GetBlockOffset(block_index), std::as_writable_bytes(blocks)));
  for (ImageFileBlock& block : blocks) {
    if (!geometry_.VerifyBlock(block_index, block)) {
      return absl::DataLossError(
          absl::StrFormat("block %d of the image file does not match its digests", block_index));
    }
    ++block_index;
  }
  return absl::OkStatus();
}

}  // namespace flockfork
