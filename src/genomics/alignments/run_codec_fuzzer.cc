// Decodes arbitrary bytes as the frames of a run, as after the corruption of a job file. Each block
// must consume input, and its size must be bounded by that of its frame.

#include <zstd.h>

#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <string>
#include <string_view>

#include "genomics/alignments/run_codec.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static auto* const decoder = new flockfork::BlockDecoder;
  // The fuzzer cannot guess the magic number, because zstd is not instrumented.
  const std::string bytes =
      "\x28\xb5\x2f\xfd" + std::string(reinterpret_cast<const char*>(data), size);
  std::string block;
  for (std::string_view frames = bytes; !frames.empty();) {
    const size_t unread_bytes = frames.size();
    const bool is_valid = decoder->TakeBlock(frames, block);
    if (block.size() > (unread_bytes / 4 + 1) * ZSTD_BLOCKSIZE_MAX) std::abort();
    if (!is_valid) break;
    if (frames.size() >= unread_bytes) std::abort();
  }
  return 0;
}
