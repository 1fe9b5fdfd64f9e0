#include "genomics/reads/lane_decoder.h"

#include <utility>

namespace flockfork {

absl::StatusOr<TextBlock> LaneDecoder::ReadBlock(bool may_speculate) {
  if (!IsParallel() && !gzip_.has_value() && !archive_.has_value()) {
    FF_RETURN_IF_ERROR(SelectDecoder());
  }
  if (IsParallel()) return parallel_gzip_->ReadBlock(may_speculate);
  if (gzip_.has_value()) return gzip_->ReadBlock();
  const std::shared_ptr<BlockBuffer> buffer = AllocateBlockBuffer();
  FF_ASSIGN_OR_RETURN(const std::string_view text, archive_->ReadText(*buffer));
  return TextBlock{.text = {text, buffer},
                   .stored_end_offset = archive_->GetStoredOffset(),
                   .is_compressed = archive_->IsCompressed()};
}

absl::StatusOr<std::string_view> LaneDecoder::ReadText() {
  FF_ASSIGN_OR_RETURN(last_block_, ReadBlock(/*may_speculate=*/false));
  return last_block_.text.bytes;
}

// libarchive could decode gzip too, but with zlib's speed and without checkpoints.
absl::Status LaneDecoder::SelectDecoder() {
  FF_ASSIGN_OR_RETURN(std::optional<SharedBytes> first_chunk, lane_.ReadChunk(stop_token_));
  ChunkReader read_from_start = [this, first_chunk]() mutable {
    if (!first_chunk.has_value()) return lane_.ReadChunk(stop_token_);
    return absl::StatusOr<SharedBytes>(*std::exchange(first_chunk, std::nullopt));
  };
  if (!first_chunk->bytes.starts_with(kGzipMagicBytes)) {
    archive_.emplace(std::move(read_from_start));
  } else if (const std::optional<uint64_t> size = lane_.GetSize()) {
    parallel_gzip_.emplace(std::bind_front(&LaneFile::ReadRange, &lane_), *size);
  } else {
    gzip_.emplace(std::move(read_from_start));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
