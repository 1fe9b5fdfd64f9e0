#include "genomics/lanes/lane_reader.h"

#include <utility>

#include "genomics/compression/gzip_codec.h"

namespace flockfork {

// libarchive could decode gzip too, but with zlib's speed and without checkpoints.
LaneReader::LaneReader(ChunkReader read_stored_chunk)
    : read_stored_chunk_(std::move(read_stored_chunk)), first_chunk_(read_stored_chunk_()) {
  if (!first_chunk_->value_or(SharedBytes()).bytes.starts_with(kGzipMagicBytes)) {
    archive_.emplace([this] { return ReadStoredChunk(); });
  }
}

absl::StatusOr<SharedBytes> LaneReader::ReadChunk() {
  if (IsGzip()) {
    FF_ASSIGN_OR_RETURN(SharedBytes chunk, ReadStoredChunk());
    gzip_bytes_ += chunk.bytes.size();
    return chunk;
  }
  const std::shared_ptr<BlockBuffer> buffer = AllocateBlockBuffer();
  FF_ASSIGN_OR_RETURN(const std::string_view text, archive_->ReadText(*buffer));
  return SharedBytes{text, buffer};
}

absl::StatusOr<SharedBytes> LaneReader::ReadStoredChunk() {
  if (!first_chunk_.has_value()) return read_stored_chunk_();
  return *std::exchange(first_chunk_, std::nullopt);
}

}  // namespace flockfork
