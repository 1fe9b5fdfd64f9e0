#pragma once

#include "genomics/compression/archive_decoder.h"
#include "genomics/lanes/lane_file.h"

namespace flockfork {

// Reads a lane in order, as gzip if it is stored so, and otherwise as text. Not thread-safe.
class LaneReader {
 public:
  // Waits for the first chunk.
  explicit LaneReader(ChunkReader read_stored_chunk);

  // Works as a ChunkReader. Only the last chunk with bytes is shorter than kInputBlockBytes.
  absl::StatusOr<SharedBytes> ReadChunk();

  bool IsGzip() const { return !archive_.has_value(); }
  bool IsCompressed() const { return IsGzip() || archive_->IsCompressed(); }
  uint64_t GetStoredOffset() const { return IsGzip() ? gzip_bytes_ : archive_->GetStoredOffset(); }

 private:
  absl::StatusOr<SharedBytes> ReadStoredChunk();

  ChunkReader read_stored_chunk_;
  std::optional<absl::StatusOr<SharedBytes>> first_chunk_;
  std::optional<ArchiveDecoder> archive_;
  uint64_t gzip_bytes_ = 0;
};

}  // namespace flockfork
