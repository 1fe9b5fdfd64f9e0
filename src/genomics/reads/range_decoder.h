#pragma once

#include "genomics/compression/gzip_codec.h"
#include "genomics/reads/line_scanner.h"
#include "proto/map_input.pb.h"

namespace flockfork {

// Returns a chunk of a lane, as proto/map_input.proto defines them.
using ChunkSource = std::function<absl::StatusOr<SharedBytes>(uint64_t chunk_index)>;
// Fills `bytes` from `offset` of a lane.
using RangeReader = std::function<absl::Status(uint64_t offset, std::span<char> bytes)>;

// Reads several chunks at once, as far as they start before `read_ahead_end_offset`.
ChunkSource CreateChunkSource(RangeReader read_range, uint64_t lane_bytes,
                              uint64_t read_ahead_end_offset);

// Returns the chunks from the byte of `position` on.
ChunkReader OpenChunks(ChunkSource source, const GzipPosition& position);

inline uint64_t GetChunkIndex(uint64_t bit_offset) { return bit_offset / 8 / kInputBlockBytes; }
uint64_t ComputeChunkChecksum(std::string_view chunk);

proto::LanePosition EncodePosition(const GzipPosition& position);
absl::StatusOr<GzipPosition> DecodePosition(const proto::LanePosition& message);
proto::GzipMemberSummary EncodeMember(const MemberSummary& member);
MemberSummary DecodeMember(const proto::GzipMemberSummary& message);

// Returns the text of a lane from a position on. Not thread-safe.
class RangeDecoder : public TextSource {
 public:
  // A lane that is text has its entry points at multiples of this.
  static constexpr size_t kTextPieceBytes = size_t{16} << 10;

  RangeDecoder(ChunkSource source, bool is_gzip, const GzipPosition& start,
               const MemberSummary& member = {.is_partial = true});

  absl::StatusOr<std::string_view> ReadText() override;
  size_t GetLastBgzfMemberBytes() const override {
    return gzip_.has_value() ? gzip_->GetLastBgzfMemberBytes() : 0;
  }
  bool HasBlocksOfBgzip() const override { return has_divided_record_ && !has_large_member_; }
  bool IsCompressed() const override { return gzip_.has_value(); }

  // Drops the first `byte_count` bytes. Drops fewer at the end, or once `should_stop` is true.
  absl::Status SkipText(uint64_t byte_count, const std::function<bool()>& should_stop = nullptr);

 protected:
  // Is called after each piece, unless the decoder has ended or failed.
  virtual void InspectPosition() {}

  // These describe the end of the last piece.
  uint64_t GetDecodedBytes() const { return decoded_bytes_; }
  uint64_t GetStoredOffset() const;
  GzipPosition GetPosition() const;
  const std::optional<GzipDecoder>& GetGzipDecoder() const { return gzip_; }

 private:
  absl::Status DecodePiece();

  ChunkReader read_chunk_;
  const uint64_t start_offset_;
  std::optional<GzipDecoder> gzip_;
  SharedBytes unread_chunk_;  // Without gzip_.
  std::string_view piece_;
  uint64_t decoded_bytes_ = 0;
  bool has_ended_ = false;
  bool is_before_member_text_ = false;
  bool has_divided_record_ = false;
  bool has_large_member_ = false;
};

}  // namespace flockfork
