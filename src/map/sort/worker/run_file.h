#pragma once

#include <functional>

#include "base/unique_fd.h"
#include "map/sort/sort_format.h"

namespace flockfork {

// The unlinked file to which a worker's encoders append their runs. Thread-safe.
class RunFile {
 public:
  static constexpr size_t kMaxChunkBytes = 1 << 20;

  // Takes the part at `offset` of a stream of `total_bytes`.
  using ChunkWriter =
      std::function<absl::Status(uint64_t total_bytes, uint64_t offset, std::string_view chunk)>;

  static absl::StatusOr<RunFile> Create(uint64_t min_free_disk_bytes);

  int GetFd() const { return fd_.Get(); }
  uint64_t GetFileId() const { return file_id_; }

  // Writes the SliceHeader and the frames of each of `slices`, which must not be empty.
  absl::Status ReadSlices(std::span<const RunSlice> slices, const ChunkWriter& write_chunk) const;

 private:
  RunFile(UniqueFd fd, uint64_t file_id) : fd_(std::move(fd)), file_id_(file_id) {}

  UniqueFd fd_;
  uint64_t file_id_;
};

}  // namespace flockfork
