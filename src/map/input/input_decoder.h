#pragma once

#include <isa-l/igzip_lib.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace flockfork {

// Reads the stored bytes of a file at `offset`. Returns 0 only at the end of the file.
using RawReader = std::function<absl::StatusOr<size_t>(uint64_t offset, std::span<char> buffer)>;

inline constexpr size_t kRawBlockBytes = size_t{1} << 20;

// Everything needed to resume decoding in the middle of a file. The default is the file's start.
//
// ISA-L keeps its Huffman tables, pending bits and 32 KiB window inside `inflater`, so a copy of it
// lets another host continue an ordinary gzip stream without the bytes before raw_offset.
struct DecoderCheckpoint {
  uint64_t raw_offset = 0;
  uint64_t decoded_offset = 0;
  bool is_gzip = false;
  bool is_inside_member = false;
  bool is_bgzf_member = false;
  char last_text_byte = '\n';
  inflate_state inflater{};
};

// Turns a plain, gzip, multi-member gzip or bgzip file into blocks of text. Not thread-safe.
class InputDecoder {
 public:
  struct Block {
    std::string_view text;  // Empty at the end of the file. Valid until the next ReadBlock.
    std::shared_ptr<const DecoderCheckpoint> start;
    uint64_t raw_end_offset = 0;
  };

  InputDecoder(RawReader read_raw, const DecoderCheckpoint& start,
               size_t raw_block_bytes = kRawBlockBytes);

  // Returns all the text that precedes a corrupt or truncated part before it returns the error.
  absl::StatusOr<Block> ReadBlock();

  // Valid at the end of the file. Returns whether it ends as BGZF that was cut between two members
  // does: without the final empty member, and after a full member or inside a line.
  bool MayBeTruncated() const;

 private:
  absl::Status FillRawBuffer();
  void ConsumeRaw(size_t byte_count);
  int CallInflater(const std::function<int(inflate_state*)>& function);
  absl::Status SkipPadding();
  absl::Status ReadMemberHeader();
  absl::Status InflateUntilFull();

  RawReader read_raw_;
  std::unique_ptr<DecoderCheckpoint> state_;
  std::vector<char> raw_buffer_;
  std::span<char> unread_raw_;  // The bytes of raw_buffer_ from state_->raw_offset on.
  std::vector<char> text_buffer_;
  std::vector<uint8_t> extra_field_;
  absl::Status deferred_error_;
};

}  // namespace flockfork
