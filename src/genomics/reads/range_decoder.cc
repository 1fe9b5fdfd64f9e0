#include "genomics/reads/range_decoder.h"

#include <algorithm>
#include <utility>

#include "genomics/compression/zstd_frame.h"

namespace flockfork {

ChunkSource CreateChunkSource(RangeReader read_range, uint64_t lane_bytes,
                              uint64_t read_ahead_end_offset) {
  using ReadBuffer = std::array<char, 16 * kInputBlockBytes>;
  return [=, batch = SharedBytes(),
          batch_offset = uint64_t{0}](uint64_t chunk_index) mutable -> absl::StatusOr<SharedBytes> {
    const uint64_t offset = chunk_index * kInputBlockBytes;
    if (offset >= lane_bytes) return SharedBytes();
    if (offset < batch_offset || offset >= batch_offset + batch.bytes.size()) {
      size_t byte_count = kInputBlockBytes;
      while (byte_count < sizeof(ReadBuffer) && offset + byte_count < read_ahead_end_offset) {
        byte_count += kInputBlockBytes;
      }
      byte_count = std::min(byte_count, lane_bytes - offset);
      const auto buffer = BufferPool<ReadBuffer>::AllocateBuffer();
      FF_RETURN_IF_ERROR(read_range(offset, {buffer->data(), byte_count}));
      batch = {{buffer->data(), byte_count}, buffer};
      batch_offset = offset;
    }
    return SharedBytes{batch.bytes.substr(offset - batch_offset, kInputBlockBytes), batch.owner};
  };
}

ChunkReader OpenChunks(ChunkSource source, const GzipPosition& position) {
  return [source = std::move(source), chunk_index = GetChunkIndex(position.bit_offset),
          skipped_bytes = position.bit_offset / 8 % kInputBlockBytes]() mutable {
    absl::StatusOr<SharedBytes> chunk = source(chunk_index++);
    const size_t byte_count = std::exchange(skipped_bytes, 0);
    if (!chunk.ok() || byte_count == 0) return chunk;
    if (byte_count >= chunk->bytes.size()) return source(chunk_index++);
    chunk->bytes.remove_prefix(byte_count);
    return chunk;
  };
}

uint64_t ComputeChunkChecksum(std::string_view chunk) {
  return crc64_ecma_refl(0, reinterpret_cast<const uint8_t*>(chunk.data()), chunk.size());
}

proto::LanePosition EncodePosition(const GzipPosition& position) {
  proto::LanePosition message;
  message.set_bit_offset(position.bit_offset);
  message.set_is_inside_member(position.is_inside_member);
  message.set_window(CompressZstdFrame(position.window));
  message.set_inflater_state(CompressZstdFrame(position.inflater_state));
  return message;
}

absl::StatusOr<GzipPosition> DecodePosition(const proto::LanePosition& message) {
  GzipPosition position{message.bit_offset(), message.is_inside_member()};
  FF_ASSIGN_OR_RETURN(position.window, DecompressZstdFrame(message.window(), kGzipWindowBytes));
  FF_ASSIGN_OR_RETURN(position.inflater_state,
                      DecompressZstdFrame(message.inflater_state(), 2 * sizeof(inflate_state)));
  return position;
}

proto::GzipMemberSummary EncodeMember(const MemberSummary& member) {
  proto::GzipMemberSummary message;
  message.set_checksum(member.checksum);
  message.set_text_bytes(member.text_bytes);
  message.set_is_bgzf(member.is_bgzf);
  message.set_is_partial(member.is_partial);
  return message;
}

MemberSummary DecodeMember(const proto::GzipMemberSummary& message) {
  return {message.checksum(), message.text_bytes(), message.is_bgzf(), message.is_partial()};
}

RangeDecoder::RangeDecoder(ChunkSource source, bool is_gzip, const GzipPosition& start,
                           const MemberSummary& member)
    : read_chunk_(OpenChunks(std::move(source), start)), start_offset_(start.bit_offset / 8) {
  if (is_gzip) gzip_.emplace(std::move(read_chunk_), start, member);
}

absl::StatusOr<std::string_view> RangeDecoder::ReadText() {
  while (piece_.empty() && !has_ended_) FF_RETURN_IF_ERROR(DecodePiece());
  return std::exchange(piece_, {});
}

absl::Status RangeDecoder::SkipText(uint64_t byte_count, const std::function<bool()>& should_stop) {
  while (decoded_bytes_ < byte_count && !has_ended_ && !(should_stop && should_stop())) {
    const uint64_t remaining_bytes = byte_count - decoded_bytes_;
    FF_RETURN_IF_ERROR(DecodePiece());
    piece_.remove_prefix(std::min(piece_.size(), remaining_bytes));
  }
  return absl::OkStatus();
}

uint64_t RangeDecoder::GetStoredOffset() const {
  return gzip_.has_value() ? gzip_->GetBitOffset() / 8 : start_offset_ + decoded_bytes_;
}

GzipPosition RangeDecoder::GetPosition() const {
  return gzip_.has_value() ? gzip_->GetPosition() : GzipPosition{8 * GetStoredOffset()};
}

absl::Status RangeDecoder::DecodePiece() {
  if (gzip_.has_value()) {
    is_before_member_text_ |= gzip_->IsAtMemberStart();
    FF_ASSIGN_OR_RETURN(piece_, gzip_->ReadPiece());
    if (!piece_.empty() && std::exchange(is_before_member_text_, false)) {
      has_divided_record_ |= piece_.front() != '@';
    }
    has_large_member_ |= gzip_->GetLastBgzfMemberBytes() > kMaxBgzipBlockBytes;
    has_ended_ = gzip_->HasEnded();
  } else {
    if (unread_chunk_.bytes.empty()) {
      FF_ASSIGN_OR_RETURN(unread_chunk_, read_chunk_());
    }
    piece_ = unread_chunk_.bytes.substr(0, kTextPieceBytes);
    unread_chunk_.bytes.remove_prefix(piece_.size());
    has_ended_ = piece_.empty();
  }
  decoded_bytes_ += piece_.size();
  if (!has_ended_ && !(gzip_.has_value() && gzip_->HasFailed())) InspectPosition();
  return absl::OkStatus();
}

}  // namespace flockfork
