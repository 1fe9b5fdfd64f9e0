// Reproducible contents for pages, files, messages and results.
#pragma once

#include <zlib.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <vector>

namespace flockfork::promises {

inline constexpr uint64_t kPageSize = 4096;

// The SplitMix64 output function, applied to two values.
inline uint64_t HashPair(uint64_t seed, uint64_t index) {
  uint64_t value = seed + (index + 1) * 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

inline void FillBytes(uint64_t seed, std::span<uint8_t> bytes) {
  const size_t word_count = bytes.size() / sizeof(uint64_t);
  for (size_t index = 0; index < word_count; ++index) {
    const uint64_t word = HashPair(seed, index);
    std::memcpy(&bytes[index * sizeof(word)], &word, sizeof(word));
  }
  std::ranges::fill(bytes.subspan(word_count * sizeof(uint64_t)), static_cast<uint8_t>(seed));
}

inline std::vector<uint8_t> GenerateBytes(uint64_t seed, size_t size) {
  std::vector<uint8_t> bytes(size);
  FillBytes(seed, bytes);
  return bytes;
}

inline bool IsZero(std::span<const uint8_t> bytes) {
  return std::ranges::all_of(bytes, [](uint8_t byte) { return byte == 0; });
}

// Returns "size:CRC-32", as compute_digest in client.py does.
inline std::string ComputeDigest(std::span<const uint8_t> bytes) {
  return std::to_string(bytes.size()) + ":" +
         std::to_string(crc32_z(0, bytes.data(), bytes.size()));
}

}  // namespace flockfork::promises
