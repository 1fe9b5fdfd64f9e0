#pragma once

#include <deque>

#include "base/unique_fd.h"
#include "genomics/alignments/sort_format.h"

namespace flockfork {

// The unlinked file to which a worker's encoders append their runs. Thread-safe.
class RunFile {
 public:
  static constexpr size_t kMaxChunkBytes = 1 << 20;

  static absl::StatusOr<RunFile> Create(uint64_t min_free_disk_bytes);

  int GetFd() const { return fd_.Get(); }
  uint64_t GetFileId() const { return file_id_; }

 private:
  RunFile(UniqueFd fd, uint64_t file_id) : fd_(std::move(fd)), file_id_(file_id) {}

  UniqueFd fd_;
  uint64_t file_id_;
};

// Reads the stream that has the SliceHeader and the frames of each of `slices`.
class SliceReader {
 public:
  struct Chunk {
    uint64_t total_bytes = 0;  // Of the stream.
    uint64_t offset = 0;
    std::string bytes;

    bool IsLast() const { return offset + bytes.size() == total_bytes; }
  };

  SliceReader(const RunFile& file, std::vector<RunSlice> slices)
      : fd_(file.GetFd()), slices_(std::move(slices)) {}

  absl::StatusOr<Chunk> ReadChunk();

 private:
  struct Extent {
    std::string header;  // Empty once it has been read.
    uint64_t offset = 0;
    uint64_t end_offset = 0;
  };

  absl::Status LocateSlices();

  int fd_;
  std::vector<RunSlice> slices_;  // Until the first chunk.
  std::deque<Extent> extents_;
  uint64_t total_bytes_ = 0;
  uint64_t stream_offset_ = 0;
};

}  // namespace flockfork
