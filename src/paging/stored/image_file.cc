#include "paging/stored/image_file.h"

#include "base/file_io.h"
#include "base/status.h"

namespace flockfork {
namespace {

constexpr uint64_t kBlocksPerChunk = std::tuple_size_v<ImageFileChunk>;
// Compression takes about four times as long as the read and the digests.
constexpr size_t kMaxPendingChunkCount = 3;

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
      StartNextChunks();
      if (pending_chunks_.empty()) break;
      PendingChunk chunk = std::move(pending_chunks_.front());
      pending_chunks_.pop_front();
      FF_ASSIGN_OR_RETURN(unread_bytes_, chunk.bytes.get());
      current_chunk_ = std::move(chunk.blocks);
    }
    const size_t size_bytes = std::min(unread_bytes_.size(), destination.size() - total_bytes);
    std::copy_n(unread_bytes_.data(), size_bytes, &destination[total_bytes]);
    unread_bytes_ = unread_bytes_.subspan(size_bytes);
    total_bytes += size_bytes;
  }
  return total_bytes;
}

void ImageFileEncoder::StartNextChunks() {
  for (; pending_chunks_.size() < kMaxPendingChunkCount &&
         next_block_index_ < geometry_.GetBlockCount();
       next_block_index_ += kBlocksPerChunk) {
    if (current_chunk_ == nullptr) current_chunk_ = std::make_unique<ImageFileChunk>();
    PendingChunk& chunk = pending_chunks_.emplace_back();
    chunk.blocks = std::move(current_chunk_);
    chunk.bytes = std::async(std::launch::async, &ImageFileEncoder::EncodeChunk, this,
                             next_block_index_, std::ref(*chunk.blocks));
  }
}

absl::StatusOr<std::span<const std::byte>> ImageFileEncoder::EncodeChunk(
    uint64_t first_block_index, ImageFileChunk& chunk) const {
  const uint64_t count = std::min(kBlocksPerChunk, geometry_.GetBlockCount() - first_block_index);
  for (uint64_t index = 0; index < count; ++index) {
    FF_RETURN_IF_ERROR(EncodeBlock(first_block_index + index, chunk[index]));
  }
  return std::as_bytes(std::span(chunk).first(count));
}

absl::Status ImageFileEncoder::EncodeBlock(uint64_t block_index, ImageFileBlock& block) const {
  absl::Status status;
  uint64_t slot_count = 0;
  geometry_.VisitBlockRuns(block_index, [&](PageRange pages, PageRange slots) {
    if (status.ok()) {
      status = pages_->ReadPages(pages.first_page, block.GetSlots().Slice(slots).bytes);
    }
    slot_count = slots.GetEnd();
  });
  FF_RETURN_IF_ERROR(status);
  std::ranges::fill(std::span(block.pages).subspan(slot_count * kPageSize), std::byte{0});
  block.digests = {};
  ComputePageDigests(block.GetSlots().Slice({0, slot_count}).bytes,
                     std::span(block.digests).first(slot_count));
  block.seal = geometry_.ComputeSeal(block_index, block);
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
