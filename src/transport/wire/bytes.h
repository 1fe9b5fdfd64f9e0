// Byte buffers and the little-endian integers in them.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

namespace flockfork {

static_assert(std::endian::native == std::endian::little);

using Bytes = std::vector<std::byte>;

// `field` has at most 8 bytes.
inline uint64_t ReadLittleEndian(std::span<const std::byte> field) {
  uint64_t value = 0;
  std::memcpy(&value, field.data(), field.size());
  return value;
}

// Writes as many low bytes of `value` as `field` has.
inline void WriteLittleEndian(std::span<std::byte> field, uint64_t value) {
  std::memcpy(field.data(), &value, field.size());
}

inline void AppendBytes(Bytes& buffer, std::span<const std::byte> bytes) {
  buffer.insert(buffer.end(), bytes.begin(), bytes.end());
}

inline void AppendLittleEndian(Bytes& buffer, uint64_t value, size_t size) {
  AppendBytes(buffer, std::as_bytes(std::span(&value, 1)).first(size));
}

constexpr uint64_t DivideRoundingUp(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

}  // namespace flockfork
