// Writes and reads complete image files: a header, and every data page with its digest.
#pragma once

#include <deque>
#include <future>
#include <memory>

#include "base/unique_fd.h"
#include "memory/page_source.h"
#include "paging/stored/image_file_format.h"

namespace flockfork {

// Yields the bytes of an image file in order. It holds a user's memory, so only root may be able to
// read the file that receives them. Reads and hashes the next chunks on other threads.
class ImageFileEncoder {
 public:
  ImageFileEncoder(const proto::ImageFileHeader& header, std::shared_ptr<PageSource> pages);

  uint64_t GetSizeBytes() const { return geometry_.GetBlockOffset(geometry_.GetBlockCount()); }
  // Fills `destination` and returns the number of bytes, which is less only at the end of the file.
  absl::StatusOr<size_t> ReadBytes(std::span<std::byte> destination);

 private:
  struct PendingChunk {
    std::unique_ptr<ImageFileChunk> blocks;
    // Last, so that its destructor waits for the thread first.
    std::future<absl::StatusOr<std::span<const std::byte>>> bytes;
  };

  void StartNextChunks();
  absl::StatusOr<std::span<const std::byte>> EncodeChunk(uint64_t first_block_index,
                                                         ImageFileChunk& chunk) const;
  absl::Status EncodeBlock(uint64_t block_index, ImageFileBlock& block) const;

  const std::shared_ptr<PageSource> pages_;
  EncodedHeader header_;
  const ImageFileGeometry geometry_;
  uint64_t next_block_index_ = 0;
  std::span<const std::byte> unread_bytes_;
  std::unique_ptr<ImageFileChunk> current_chunk_;  // Holds `unread_bytes_` after the header.
  std::deque<PendingChunk> pending_chunks_;
};

// Thread-safe. ImageFilePages reads pages through it.
class ImageFileReader {
 public:
  // Both return DataLoss if the header is damaged or has another `image_id`. `read_quickly`, which
  // can be null, reads the same file as `read_at`, but omits its checks and its repairs.
  static absl::StatusOr<std::shared_ptr<ImageFileReader>> Open(
      ReadAtFunction read_at, const std::string& image_id, ReadAtFunction read_quickly = nullptr);
  static absl::StatusOr<std::shared_ptr<ImageFileReader>> Open(UniqueFd file,
                                                               const std::string& image_id);

  const proto::ImageFileHeader& GetHeader() const { return header_; }
  const ImageFileGeometry& GetGeometry() const { return geometry_; }
  // Both fail if the digests of a block are damaged. The caller compares the pages with them.
  absl::Status ReadBlocks(uint64_t first_index, std::span<ImageFileBlock> blocks) const {
    return ReadSealedBlocks(read_at_, first_index, blocks);
  }
  bool TryReadBlocksQuickly(uint64_t first_index, std::span<ImageFileBlock> blocks) const {
    return read_quickly_ != nullptr && ReadSealedBlocks(read_quickly_, first_index, blocks).ok();
  }

 private:
  ImageFileReader(ReadAtFunction read_at, ReadAtFunction read_quickly,
                  proto::ImageFileHeader header, ImageFileGeometry geometry)
      : read_at_(std::move(read_at)),
        read_quickly_(std::move(read_quickly)),
        header_(std::move(header)),
        geometry_(std::move(geometry)) {}

  absl::Status ReadSealedBlocks(const ReadAtFunction& read_at, uint64_t first_index,
                                std::span<ImageFileBlock> blocks) const;

  const ReadAtFunction read_at_;
  const ReadAtFunction read_quickly_;
  const proto::ImageFileHeader header_;
  const ImageFileGeometry geometry_;
};

}  // namespace flockfork
