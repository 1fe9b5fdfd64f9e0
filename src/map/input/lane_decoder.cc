#include "map/input/lane_decoder.h"

#include <utility>

namespace flockfork {

absl::StatusOr<TextBlock> LaneDecoder::ReadBlock() {
  if (!gzip_.has_value() && !archive_.has_value()) FF_RETURN_IF_ERROR(SelectDecoder());
  const std::shared_ptr<BlockBuffer> buffer = AllocateBlockBuffer();
  TextBlock block{.text = {.owner = buffer}};
  if (gzip_.has_value()) {
    block.gzip_checkpoint = gzip_->SaveCheckpoint();
    FF_ASSIGN_OR_RETURN(block.text.bytes, gzip_->ReadText(*buffer));
    block.gzip_parts = gzip_->GetConsumedParts();
    block.stored_end_offset = gzip_->GetStoredOffset();
  } else {
    FF_ASSIGN_OR_RETURN(block.text.bytes, archive_->ReadText(*buffer));
    block.stored_end_offset = archive_->GetStoredOffset();
  }
  block.may_be_truncated = MayBeTruncated();
  return block;
}

absl::StatusOr<std::string_view> LaneDecoder::ReadText() {
  FF_ASSIGN_OR_RETURN(last_block_, ReadBlock());
  return last_block_.text.bytes;
}

// libarchive could decode gzip too, but at a third of the speed and without checkpoints.
absl::Status LaneDecoder::SelectDecoder() {
  FF_ASSIGN_OR_RETURN(std::optional<SharedBytes> first_chunk, read_chunk_());
  const bool is_gzip = first_chunk->bytes.starts_with(kGzipMagicBytes);
  ChunkReader read_from_start = [first_chunk, read_chunk = std::move(read_chunk_)]() mutable {
    if (!first_chunk.has_value()) return read_chunk();
    return absl::StatusOr<SharedBytes>(*std::exchange(first_chunk, std::nullopt));
  };
  if (is_gzip) {
    gzip_.emplace(std::move(read_from_start));
  } else {
    archive_.emplace(std::move(read_from_start));
  }
  return absl::OkStatus();
}

}  // namespace flockfork
