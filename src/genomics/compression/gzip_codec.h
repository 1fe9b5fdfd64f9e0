#pragma once

#include <isa-l.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "genomics/compression/shared_bytes.h"

namespace flockfork {

inline constexpr std::string_view kGzipMagicBytes = "\x1f\x8b";
inline constexpr size_t kGzipWindowBytes = size_t{32} << 10;

// Returns `text` as gzip members of up to kInputBlockBytes, compressed for speed.
std::string CompressWithGzip(std::string_view text);

// Returns the size of the member's text, unless it is corrupt or larger than `text`.
std::optional<size_t> DecompressGzipMember(std::string_view member, std::span<char> text);

// A point of a gzip file, with all that a decoder on another host needs to continue there.
struct GzipPosition {
  uint64_t bit_offset = 0;
  bool is_inside_member = false;
  std::string window;          // The member's preceding text, up to kGzipWindowBytes.
  std::string inflater_state;  // Empty unless the point is inside a deflate block.

  bool operator==(const GzipPosition&) const = default;
};

// The text of a member up to some point.
struct MemberSummary {
  uint32_t checksum = 0;
  uint64_t text_bytes = 0;
  bool is_bgzf = false;
  bool is_partial = false;  // It lacks the text before the decoder's start.
};

// `second` is from a decoder that has started where `first` ends.
MemberSummary JoinMemberSummaries(const MemberSummary& first, const MemberSummary& second);

struct MemberTrailer {
  MemberSummary decoded;
  MemberSummary expected;

  bool IsValid() const {
    return decoded.checksum == expected.checksum &&
           static_cast<uint32_t>(decoded.text_bytes) == expected.text_bytes;
  }
};

// Inflates gzip, multi-member gzip and BGZF, one deflate block at a time. Not thread-safe.
class GzipDecoder {
 public:
  // `read_chunk` starts with the byte of start.bit_offset. `member` is the text before `start`.
  explicit GzipDecoder(ChunkReader read_chunk, const GzipPosition& start = {},
                       const MemberSummary& member = {.is_partial = true});

  // Returns further text of one deflate block, which can be empty and is valid until the next call.
  // Returns all the text that precedes a corrupt or truncated part before it returns the error.
  absl::StatusOr<std::string_view> ReadPiece();

  bool HasEnded() const { return phase_ == Phase::kFileEnd; }
  bool HasFailed() const { return !deferred_error_.ok(); }
  bool IsAtMemberStart() const { return phase_ == Phase::kMemberStart; }
  // A boundary is the start of a member or of a deflate block.
  bool IsAtBoundary() const;
  // An entry point is a boundary that a search can find: a member, or a non-final dynamic block.
  bool IsAtEntryPoint() const;

  uint64_t GetBitOffset() const;
  // Must not be called once the decoder has ended or failed.
  GzipPosition GetPosition() const;

  const MemberSummary& GetMember() const { return member_; }
  // The trailer of a partial member, which only the caller can verify.
  const std::optional<MemberTrailer>& GetUnverifiedTrailer() const { return unverified_trailer_; }
  // Returns the size of the last complete member's text, or 0 if that member is not BGZF.
  size_t GetLastBgzfMemberBytes() const { return last_bgzf_member_bytes_; }

 private:
  enum class Phase { kMemberStart, kBlockStart, kInsideBlock, kFileEnd };

  std::string_view GetWindow() const;
  absl::Status EnterMember(const GzipPosition& start);
  absl::Status FillChunk();
  absl::Status RequireBytes();
  void ConsumeBytes(size_t byte_count);
  absl::Status LoadBits(int bit_count);
  absl::StatusOr<uint32_t> ReadBits(int bit_count);
  int CallInflater(const std::function<int(inflate_state*)>& function);
  absl::Status MakeCorruptionError(const char* cause) const;
  absl::Status SkipPadding();
  absl::Status ReadMemberHeader();
  absl::Status ReadMemberTrailer();
  void StartBlock();
  absl::Status InflatePiece();

  ChunkReader read_chunk_;
  SharedBytes unread_chunk_;
  uint64_t stored_offset_;  // Of unread_chunk_.
  Phase phase_ = Phase::kMemberStart;
  bool is_final_block_ = false;
  std::unique_ptr<inflate_state> inflater_ = std::make_unique<inflate_state>();
  std::vector<uint8_t> extra_field_;

  std::shared_ptr<BlockBuffer> text_ = AllocateBlockBuffer();  // The window, then the last piece.
  size_t member_start_ = 0;
  size_t text_end_ = 0;

  MemberSummary member_;
  std::optional<MemberTrailer> unverified_trailer_;
  size_t last_bgzf_member_bytes_ = 0;
  absl::Status deferred_error_;
};

}  // namespace flockfork
