#pragma once

#include <isa-l.h>

#include <cstdint>
#include <span>
#include <vector>

#include "genomics/compression/text_block.h"

namespace flockfork {

inline constexpr std::string_view kGzipMagicBytes = "\x1f\x8b";

// Returns `text` as gzip members, compressed for speed.
std::string CompressWithGzip(std::string_view text);

// Inflates gzip, multi-member gzip and BGZF, and can continue on another host. Not thread-safe.
class GzipDecoder {
 public:
  static constexpr uint64_t kNoStopOffset = UINT64_MAX;

  // `read_chunk` starts with a member, at `stored_offset` in the file.
  explicit GzipDecoder(ChunkReader read_chunk, uint64_t stored_offset = 0)
      : read_chunk_(std::move(read_chunk)) {
    state_->stored_offset = stored_offset;
  }

  // Fills `buffer`, and returns the text in it, which is empty at the end of the file. Returns all
  // the text that precedes a corrupt or truncated part before it returns the error.
  absl::StatusOr<std::string_view> ReadText(std::span<char> buffer);

  // ReadText, with what a worker needs to get the same text.
  absl::StatusOr<TextBlock> ReadBlock();

  uint64_t GetStoredOffset() const { return state_->stored_offset; }

  // A checkpoint lets a new decoder continue with the bytes from GetStoredOffset on.
  std::string SaveCheckpoint() const;
  absl::Status RestoreCheckpoint(std::string_view checkpoint);

  // Makes the text end where the stored bytes before `offset` are used up.
  void SetStopOffset(uint64_t offset) { stop_offset_ = offset; }
  bool HasReachedStopOffset() const { return state_->stored_offset >= stop_offset_; }

  // These are valid once the text has ended at the stop offset.
  bool IsAtMemberStart(uint64_t offset) const;
  bool IsAtBlockStart(uint64_t bit_offset) const;
  std::string_view GetWindow() const;

  // Advances from one deflate block's start to a later one's, past `text` of at least one window.
  // `last_byte` is the last stored byte of the skipped blocks. Chunks must continue after it.
  void SkipBlocks(std::string_view text, uint64_t end_bit_offset, uint8_t last_byte);

 private:
  // ISA-L keeps its Huffman tables, pending bits and window in `inflater`, with the window last.
  struct State {
    uint64_t library_version = ISAL_VERSION;
    uint64_t stored_offset = 0;
    bool is_inside_member = false;
    bool is_bgzf_member = false;
    char last_text_byte = '\n';
    inflate_state inflater{};
  };
  static constexpr size_t kWindowOffset = offsetof(State, inflater.tmp_out_buffer);

  std::optional<UnmarkedBgzfEnd> GetUnmarkedBgzfEnd() const;
  absl::Status FillChunk();
  int CallInflater(const std::function<int(inflate_state*)>& function,
                   uint64_t end_offset = kNoStopOffset);
  absl::Status SkipPadding();
  absl::Status ReadMemberHeader();
  absl::Status InflateUntilFull();

  ChunkReader read_chunk_;
  std::unique_ptr<State> state_ = std::make_unique<State>();
  uint64_t stop_offset_ = kNoStopOffset;
  SharedBytes unread_chunk_;
  std::vector<SharedBytes> consumed_parts_;
  std::vector<uint8_t> extra_field_;
  absl::Status deferred_error_;
};

}  // namespace flockfork
