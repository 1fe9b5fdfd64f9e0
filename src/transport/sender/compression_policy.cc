#include "transport/sender/compression_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace flockfork {
namespace {

constexpr double kMaxUsefulRatio = 0.95;
constexpr uint32_t kMaxSkipCount = 32;
// The effort settles where the link waits for a CPU for this share of the time.
constexpr double kToleratedCpuWait = 0.15;
constexpr double kEffortGain = 0.5;

}  // namespace

Encoding CompressionPolicy::SelectEncoding() {
  if (mode_ == Compression::kOff) return Encoding::kRaw;
  if (mode_ == Compression::kLz4) return Encoding::kLz4;
  if (mode_ == Compression::kZstd) return Encoding::kZstd;
  if (remaining_skip_count_ > 0) {
    --remaining_skip_count_;
    return Encoding::kRaw;
  }
  const double level = std::clamp(std::round(effort_ + rounding_error_), 0.0, 2.0);
  rounding_error_ += effort_ - level;
  return static_cast<Encoding>(level);
}

void CompressionPolicy::RecordFrame(Encoding encoding, size_t page_count, size_t encoded_bytes) {
  if (encoding != Encoding::kLz4 && encoding != Encoding::kZstd) return;
  const double ratio = std::min(
      1.0, static_cast<double>(encoded_bytes) / static_cast<double>(page_count * kPageSize));
  double& mean_ratio = encoding == Encoding::kLz4 ? lz4_ratio_ : zstd_ratio_;
  mean_ratio += (ratio - mean_ratio) / 8;
  next_skip_count_ = ratio > kMaxUsefulRatio ? std::min(next_skip_count_ + 1, kMaxSkipCount) : 0;
  // Isolated incompressible frames in a compressible image skip nothing.
  remaining_skip_count_ = next_skip_count_ < 4 ? 0 : next_skip_count_;
}

void CompressionPolicy::RecordPreparation(Duration total_duration, Duration load_duration) {
  preparation_duration_ += total_duration;
  load_duration_ += load_duration;
  has_loaded_pages_ |= load_duration > Duration{};
}

void CompressionPolicy::RecordCpuWait(double time_share) {
  const Duration preparation_duration = std::exchange(preparation_duration_, {});
  if (const Duration load_duration = std::exchange(load_duration_, {});
      load_duration > Duration{}) {
    time_share *= 1 - ToSeconds(load_duration) / ToSeconds(preparation_duration);
  } else if (has_loaded_pages_ && preparation_duration == Duration{}) {
    time_share = 0;  // No frame takes a whole interval to compress.
  }
  effort_ = std::clamp(effort_ + kEffortGain * (kToleratedCpuWait - time_share), 0.0, 2.0);
}

size_t CompressionPolicy::EstimatePageBytes(Encoding encoding) const {
  // The margin keeps most compressed frames within the size that their page count was chosen for.
  constexpr double kMargin = 1.1;
  double ratio = 1;
  if (encoding == Encoding::kLz4) ratio = std::min(1.0, lz4_ratio_ * kMargin);
  if (encoding == Encoding::kZstd) ratio = std::min(1.0, zstd_ratio_ * kMargin);
  return static_cast<size_t>(ratio * kPageSize) + sizeof(PageDigest) + 2;
}

}  // namespace flockfork
