#include "job_output/range_planner.h"

#include <cmath>

namespace flockfork {
namespace {

constexpr size_t kMinRangeBytes = 2 << 20;  // Each range ends with a partial BGZF block.
constexpr size_t kMaxRangeBytes = 128 << 20;

}  // namespace

std::vector<Splitter> SelectSplitters(std::vector<Splitter> samples) {
  std::ranges::sort(samples);
  // More ranges add parallelism, but each costs two messages for each host. The clone count is no
  // parameter, because the bytes of the output must not depend on it.
  const size_t stride =
      std::clamp(static_cast<size_t>(std::sqrt(samples.size())),
                 kMinRangeBytes / kSampleIntervalBytes, kMaxRangeBytes / kSampleIntervalBytes);
  std::vector<Splitter> splitters(1);
  for (size_t index = stride; index < samples.size(); index += stride) {
    if (samples[index] != splitters.back()) splitters.push_back(samples[index]);
  }
  splitters.push_back({.key = UINT64_MAX});
  return splitters;
}

}  // namespace flockfork
