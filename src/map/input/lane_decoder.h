#pragma once

#include <optional>
#include <vector>

#include "map/input/archive_decoder.h"
#include "map/input/gzip_codec.h"
#include "map/input/line_scanner.h"

namespace flockfork {

// Up to kInputBlockBytes of a lane's text.
struct TextBlock {
  SharedBytes text;                // Empty at the end of the lane.
  uint64_t stored_end_offset = 0;  // How much of the file has been decoded.
  bool may_be_truncated = false;   // At the end of the lane, as in TextSource.

  // The gzip data from which a worker gets the text. Empty if the lane is not gzip.
  std::vector<SharedBytes> gzip_parts;
  std::string gzip_checkpoint;
};

// Turns the stored bytes of a lane, in any supported compression, into text. Not thread-safe.
class LaneDecoder : public TextSource {
 public:
  explicit LaneDecoder(ChunkReader read_chunk) : read_chunk_(std::move(read_chunk)) {}

  absl::StatusOr<TextBlock> ReadBlock();

  absl::StatusOr<std::string_view> ReadText() override;
  bool MayBeTruncated() const override { return gzip_.has_value() && gzip_->MayBeTruncated(); }

 private:
  absl::Status SelectDecoder();

  ChunkReader read_chunk_;
  std::optional<GzipDecoder> gzip_;
  std::optional<ArchiveDecoder> archive_;
  TextBlock last_block_;
};

}  // namespace flockfork
