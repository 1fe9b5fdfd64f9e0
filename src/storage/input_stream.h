#pragma once

#include <span>

#include "base/status.h"

namespace flockfork {

// The bytes of a URL, from the first to the last. Not thread-safe.
class InputStream {
 public:
  virtual ~InputStream() = default;

  // Returns the number of bytes read, which is 0 only at the end.
  virtual absl::StatusOr<size_t> ReadBytes(std::span<char> destination) = 0;
};

}  // namespace flockfork
