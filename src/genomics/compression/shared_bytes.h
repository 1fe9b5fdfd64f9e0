#pragma once

#include <array>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "genomics/compression/buffer_pool.h"

namespace flockfork {

// The unit of reading and of decoding. A block stays in the L2 cache while it is written.
inline constexpr size_t kInputBlockBytes = size_t{256} << 10;

using BlockBuffer = std::array<char, kInputBlockBytes>;

inline std::shared_ptr<BlockBuffer> AllocateBlockBuffer() {
  return BufferPool<BlockBuffer>::AllocateBuffer();
}

// Immutable bytes that `owner` keeps alive.
struct SharedBytes {
  std::string_view bytes;
  std::shared_ptr<const void> owner;
};

inline SharedBytes ShareString(std::string bytes) {
  const auto owner = std::make_shared<const std::string>(std::move(bytes));
  return {*owner, owner};
}

// Returns the next stored bytes of a file, and none at its end.
using ChunkReader = std::function<absl::StatusOr<SharedBytes>()>;

}  // namespace flockfork
