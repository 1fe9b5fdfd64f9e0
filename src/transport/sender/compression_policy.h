#pragma once

#include <cstddef>
#include <cstdint>

#include "transport/options.h"
#include "transport/wire/frame.h"

namespace flockfork {

// Selects the encoding of each frame of a stream. It compresses harder while the link is the
// bottleneck and less while the sender's CPU is, and only samples data that does not compress. See
// journal/page-compression.md.
class CompressionPolicy {
 public:
  explicit CompressionPolicy(Compression mode) : mode_(mode) {}

  Encoding SelectEncoding();

  // Reports the result for a frame for which SelectEncoding returned `encoding`.
  void RecordFrame(Encoding encoding, size_t page_count, size_t encoded_bytes);

  // Reports that a frame took `total_duration`, of which the source needed `load_duration` to load
  // pages from storage. Less compression would not shorten that part.
  void RecordPreparation(Duration total_duration, Duration load_duration);

  // Reports the share of the last control interval, from 0 to 1, in which the link was idle because
  // the next frame was still being prepared.
  void RecordCpuWait(double time_share);

  // The expected encoded size of a page in the next frame of `encoding`.
  size_t EstimatePageBytes(Encoding encoding) const;

 private:
  Compression mode_;
  // 0 is no compression, 1 is LZ4 and 2 is zstd. Frames alternate to reach values in between.
  double effort_ = 2;
  double rounding_error_ = 0;
  // Sums over the frames that were prepared in this control interval.
  Duration preparation_duration_{};
  Duration load_duration_{};
  bool has_loaded_pages_ = false;
  double lz4_ratio_ = 1;
  double zstd_ratio_ = 1;
  // Frames to send uncompressed: before the next sample, and after the next failed one.
  uint32_t remaining_skip_count_ = 0;
  uint32_t next_skip_count_ = 0;
};

}  // namespace flockfork
