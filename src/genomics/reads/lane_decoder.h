#pragma once

#include <optional>

#include "genomics/compression/archive_decoder.h"
#include "genomics/lanes/lane_file.h"
#include "genomics/reads/line_scanner.h"
#include "genomics/reads/parallel_gzip_decoder.h"

namespace flockfork {

// Turns the stored bytes of a lane, in any supported compression, into text. Not thread-safe.
class LaneDecoder : public TextSource {
 public:
  explicit LaneDecoder(LaneFile& lane, std::stop_token stop_token = {})
      : lane_(lane), stop_token_(std::move(stop_token)) {}

  // `may_speculate` is that of ParallelGzipDecoder.
  absl::StatusOr<TextBlock> ReadBlock(bool may_speculate);

  absl::StatusOr<std::string_view> ReadText() override;
  std::optional<UnmarkedBgzfEnd> GetUnmarkedBgzfEnd() const override {
    return last_block_.unmarked_bgzf_end;
  }
  bool IsCompressed() const override { return last_block_.is_compressed; }

  bool IsParallel() const { return parallel_gzip_.has_value(); }

 private:
  absl::Status SelectDecoder();

  LaneFile& lane_;
  std::stop_token stop_token_;
  std::optional<ParallelGzipDecoder> parallel_gzip_;
  std::optional<GzipDecoder> gzip_;
  std::optional<ArchiveDecoder> archive_;
  TextBlock last_block_;  // Of ReadText.
};

}  // namespace flockfork
