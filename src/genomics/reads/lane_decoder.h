#pragma once

#include "genomics/lanes/lane_reader.h"
#include "genomics/reads/range_decoder.h"

namespace flockfork {

// Returns the text of a whole lane, in any supported compression. Not thread-safe.
class LaneDecoder : public TextSource {
 public:
  explicit LaneDecoder(LaneFile& lane)
      : reader_([&lane] { return lane.ReadChunk({}); }),
        decoder_([this](uint64_t) { return reader_.ReadChunk(); }, reader_.IsGzip(), {}) {}

  absl::StatusOr<std::string_view> ReadText() override { return decoder_.ReadText(); }
  size_t GetLastBgzfMemberBytes() const override { return decoder_.GetLastBgzfMemberBytes(); }
  bool HasBlocksOfBgzip() const override { return decoder_.HasBlocksOfBgzip(); }
  bool IsCompressed() const override { return reader_.IsCompressed(); }

 private:
  LaneReader reader_;
  RangeDecoder decoder_;
};

}  // namespace flockfork
