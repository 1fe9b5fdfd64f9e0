#include "paging/stored/image_file.h"

#include "base/file_io.h"
#include "base/status.h"

namespace flockfork {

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
    ReadAtFunction read_at, const std::string& image_id, ReadAtFunction read_quickly) {
  proto::ImageFileHeader header;
  FF_ASSIGN_OR_RETURN(ImageFileGeometry geometry, ReadImageFileHeader(read_at, image_id, header));
  return std::shared_ptr<ImageFileReader>(new ImageFileReader(
      std::move(read_at), std::move(read_quickly), std::move(header), std::move(geometry)));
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

absl::Status ImageFileReader::ReadSealedBlocks(const ReadAtFunction& read_at, uint64_t first_index,
                                               std::span<ImageFileBlock> blocks) const {
  FF_RETURN_IF_ERROR(
      ReadExactly(read_at, geometry_.GetBlockOffset(first_index), std::as_writable_bytes(blocks)));
  for (uint64_t index = first_index; const ImageFileBlock& block : blocks) {
    if (block.seal != geometry_.ComputeSeal(index, block)) {
      return absl::DataLossError(
          absl::StrFormat("block %d of the image file does not match its seal", index));
    }
    ++index;
  }
  return absl::OkStatus();
}

}  // namespace flockfork
