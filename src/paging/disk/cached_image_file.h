#pragma once

#include <absl/synchronization/mutex.h>

#include <filesystem>
#include <memory>

#include "paging/cache/host_image.h"
#include "paging/stored/image_file_format.h"

namespace flockfork {

// A sparse image file with the pages that this host has received. A bitmap of them follows the last
// block. It is only a hint, since every read is verified, so no write needs to be durable.
// Thread-safe.
class CachedImageFile {
 public:
  using PageConsumer = absl::FunctionRef<void(ConstPageSpan, std::span<const PageDigest>)>;

  // The first WriteBlock creates the file.
  static std::shared_ptr<CachedImageFile> Create(const std::filesystem::path& directory,
                                                 proto::ImageFileHeader header);
  static absl::StatusOr<std::shared_ptr<CachedImageFile>> Open(const std::filesystem::path& path);

  // Passes the intact pages of the block that are not in `present_pages` to `consume`. Returns the
  // damaged ones, which it has removed from GetPages.
  std::vector<PageRange> ReadBlock(uint64_t block_index, const PageSet& present_pages,
                                   PageConsumer consume);
  // Adds the block's pages that `image` has, and returns their number.
  absl::StatusOr<uint64_t> WriteBlock(uint64_t block_index, const HostImage& image);

  // Waits for the disk, frees the page cache and sets the modification time.
  void FlushFile() const;
  // Later reads find every page damaged, and writes fail.
  void DeleteFile();

  const proto::ImageFileHeader& GetHeader() const { return header_; }
  const ImageFileGeometry& GetGeometry() const { return geometry_; }
  const PageSet& GetPages() const { return pages_; }

 private:
  enum class State { kNew, kCreated, kDeleted };

  CachedImageFile(std::filesystem::path path, proto::ImageFileHeader header,
                  ImageFileGeometry geometry, State state);

  absl::StatusOr<UniqueFd> OpenForWriting();
  absl::Status WriteBitmap(int fd, PageRange range) const;
  uint64_t GetBitmapOffset() const { return geometry_.GetBlockOffset(geometry_.GetBlockCount()); }
  absl::Mutex& GetBlockMutex(uint64_t block_index) {
    return block_mutexes_[block_index % block_mutexes_.size()];
  }

  const std::filesystem::path path_;
  const proto::ImageFileHeader header_;
  const ImageFileGeometry geometry_;
  PageSet pages_;
  std::array<absl::Mutex, 256> block_mutexes_;
  absl::Mutex mutex_;
  State state_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
