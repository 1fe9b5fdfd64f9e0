#include "job_output/range_planner.h"

#include <cmath>

namespace flockfork {
namespace {

constexpr size_t kMinRangeBytes = 2 << 20;  // Each range ends with a partial BGZF block.
constexpr size_t kMaxTargetRangeBytes = 96 << 20;
constexpr size_t kMaxStride = kMaxTargetRangeBytes / kSampleIntervalBytes;

}  // namespace

std::vector<Splitter> SelectSplitters(std::vector<Splitter> samples) {
  std::ranges::sort(samples);
  // More ranges add parallelism, but each costs two messages for each host. The clone count is no
  // parameter, because the bytes of the output must not depend on it.
  const size_t stride = std::clamp(static_cast<size_t>(std::sqrt(samples.size())),
                                   kMinRangeBytes / kSampleIntervalBytes, kMaxStride);
  // Once the ranges no longer grow with the job, each takes only about one block from a run. Bounds
  // that are also those of blocks then matter more than equal sizes.
  const size_t tolerance = stride == kMaxStride ? stride / 2 : 0;
  std::vector<Splitter> splitters(1);
  for (size_t index = stride; index + tolerance < samples.size(); index += stride) {
    Splitter splitter = samples[index];
    const SortKey low_key = samples[index - tolerance].key;
    const SortKey high_key = samples[index + tolerance].key;
    if (low_key < high_key) {
      splitter = {.key = FindAlignedKey(low_key, high_key)};
      index = std::ranges::lower_bound(samples, splitter) - samples.begin();
    }
    if (splitter != splitters.back()) splitters.push_back(splitter);
  }
  splitters.push_back({.key = UINT64_MAX});
  return splitters;
}

}  // namespace flockfork
