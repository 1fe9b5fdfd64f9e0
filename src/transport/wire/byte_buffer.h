#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <span>

#include "base/status.h"

namespace flockfork {

// Bytes with a fixed capacity, for the data path. Unlike a vector it does not fill new bytes with
// zeros, and spans of it stay valid while it grows or is moved. A contiguous range.
class ByteBuffer {
 public:
  ByteBuffer() = default;
  // Creates an empty buffer.
  explicit ByteBuffer(size_t capacity)
      : bytes_(std::make_unique_for_overwrite<std::byte[]>(capacity)), capacity_(capacity) {}

  // NOLINTBEGIN(readability-identifier-naming): the names that ranges require.
  std::byte* begin() { return bytes_.get(); }
  std::byte* end() { return begin() + size_; }
  const std::byte* begin() const { return bytes_.get(); }
  const std::byte* end() const { return begin() + size_; }
  size_t size() const { return size_; }
  // NOLINTEND(readability-identifier-naming)

  size_t GetCapacity() const { return capacity_; }

  // The unused capacity.
  std::span<std::byte> GetSpareBytes() { return {end(), capacity_ - size_}; }

  // Added bytes keep what has been written to GetSpareBytes(), and are otherwise indeterminate.
  void Resize(size_t size) {
    FF_CHECK(size <= capacity_);
    size_ = size;
  }

  // Grows the buffer as Resize does, and returns the added bytes.
  std::span<std::byte> Extend(size_t size) {
    Resize(size_ + size);
    return {end() - size, size};
  }

  // Returns the copy.
  std::span<std::byte> Append(std::span<const std::byte> bytes) {
    const std::span<std::byte> copy = Extend(bytes.size());
    std::ranges::copy(bytes, copy.begin());
    return copy;
  }

 private:
  std::unique_ptr<std::byte[]> bytes_;
  size_t capacity_ = 0;
  size_t size_ = 0;
};

}  // namespace flockfork
