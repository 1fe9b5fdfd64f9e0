// Writes and reads complete image files: a header, and every data page with its digest.
#pragma once

#include <absl/synchronization/mutex.h>

#include <memory>
#include <optional>

#include "base/unique_fd.h"
#include "memory/page_source.h"
#include "paging/stored/image_file_format.h"

namespace flockfork {

// Yields the bytes of an image file in order. It holds a user's memory, so only root may be able to
// read the file that receives them.
class ImageFileEncoder {
 public:
  ImageFileEncoder(const proto::ImageFileHeader& header, std::shared_ptr<PageSource> pages);

  uint64_t GetSizeBytes() const { return geometry_.GetBlockOffset(geometry_.GetBlockCount()); }
  // Fills `destination` and returns the number of bytes, which is less only at the end of the file.
  absl::StatusOr<size_t> ReadBytes(std::span<std::byte> destination);

 private:
  absl::Status EncodeNextBlock();

  const std::shared_ptr<PageSource> pages_;
  EncodedHeader header_;
  const ImageFileGeometry geometry_;
  const std::unique_ptr<ImageFileBlock> block_ = std::make_unique<ImageFileBlock>();
  uint64_t next_block_index_ = 0;
  std::span<const std::byte> unread_bytes_;
};

// Returns only pages that match their digests, and DataLoss for a damaged block. Thread-safe.
class ImageFileReader final : public PageSource {
 public:
  // Both return DataLoss if the header is damaged or has another `image_id`.
  static absl::StatusOr<std::shared_ptr<ImageFileReader>> Open(ReadAtFunction read_at,
                                                               const std::string& image_id);
  static absl::StatusOr<std::shared_ptr<ImageFileReader>> Open(UniqueFd file,
                                                               const std::string& image_id);

  const proto::ImageFileHeader& GetHeader() const { return header_; }
  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override;
  absl::Status VerifyAllBlocks() const;

 private:
  // Consecutive reads mostly need the same chunk.
  struct CacheEntry {
    absl::Mutex mutex;
    std::optional<uint64_t> chunk_index ABSL_GUARDED_BY(mutex);
    std::unique_ptr<ImageFileChunk> chunk ABSL_GUARDED_BY(mutex);
  };

  ImageFileReader(ReadAtFunction read_at, proto::ImageFileHeader header, ImageFileGeometry geometry)
      : read_at_(std::move(read_at)), header_(std::move(header)), geometry_(std::move(geometry)) {}

  absl::Status ReadChunk(uint64_t chunk_index, ImageFileChunk& chunk) const;

  const ReadAtFunction read_at_;
  const proto::ImageFileHeader header_;
  const ImageFileGeometry geometry_;
  std::array<CacheEntry, 16> cache_;
};

}  // namespace flockfork
