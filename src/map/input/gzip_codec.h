#pragma once

#include <isa-l.h>

#include <cstdint>
#include <span>
#include <vector>

#include "map/input/shared_bytes.h"

namespace flockfork {

inline constexpr std::string_view kGzipMagicBytes = "\x1f\x8b";

// Returns `text` as gzip members, compressed for speed.
std::string CompressWithGzip(std::string_view text);

// Inflates gzip, multi-member gzip and BGZF, and can continue on another host. Not thread-safe.
class GzipDecoder {
 public:
  explicit GzipDecoder(ChunkReader read_chunk) : read_chunk_(std::move(read_chunk)) {}

  // Fills `buffer`, and returns the text in it, which is empty at the end of the file. Returns all
  // the text that precedes a corrupt or truncated part before it returns the error.
  absl::StatusOr<std::string_view> ReadText(std::span<char> buffer);

  // Returns the stored bytes that the last ReadText has consumed.
  const std::vector<SharedBytes>& GetConsumedParts() const { return consumed_parts_; }
  uint64_t GetStoredOffset() const { return state_->stored_offset; }

  // A checkpoint lets a new decoder continue with the bytes from GetStoredOffset on.
  std::string SaveCheckpoint() const;
  absl::Status RestoreCheckpoint(std::string_view checkpoint);

  // Valid at the end of the file. Returns whether it ends as BGZF that was cut between two members
  // does: without the final empty member, and after a full member or inside a line.
  bool MayBeTruncated() const;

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

  absl::Status FillChunk();
  int CallInflater(const std::function<int(inflate_state*)>& function);
  absl::Status SkipPadding();
  absl::Status ReadMemberHeader();
  absl::Status InflateUntilFull();

  ChunkReader read_chunk_;
  std::unique_ptr<State> state_ = std::make_unique<State>();
  SharedBytes unread_chunk_;
  std::vector<SharedBytes> consumed_parts_;
  std::vector<uint8_t> extra_field_;
  absl::Status deferred_error_;
};

}  // namespace flockfork
