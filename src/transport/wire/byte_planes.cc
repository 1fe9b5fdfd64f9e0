#include "transport/wire/byte_planes.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <cstdint>
#include <cstring>

namespace flockfork {
namespace {

using Vector = uint8_t __attribute__((vector_size(16)));
using Tile = std::array<Vector, kBytePlaneCount>;  // 16 words.

// Rotates the seven bits of each byte's index in `tile` to the left by one.
inline Tile InterleaveHalves(const Tile& tile) {
  Tile result;
#pragma GCC unroll 4
  for (size_t index = 0; index < kBytePlaneCount / 2; ++index) {
    const Vector low = tile[index];
    const Vector high = tile[index + kBytePlaneCount / 2];
    result[2 * index] =
        __builtin_shufflevector(low, high, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    result[2 * index + 1] = __builtin_shufflevector(low, high, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28,
                                                    13, 29, 14, 30, 15, 31);
  }
  return result;
}

}  // namespace

bool IsWordArray(std::span<const std::byte> pages) {
  constexpr size_t kSampleWordCount = 256;
  // An odd stride visits every field of an array of structures.
  const size_t stride = (pages.size() / kBytePlaneCount / kSampleWordCount | 1) * kBytePlaneCount;
  std::array<std::bitset<256>, kBytePlaneCount> values;
  for (size_t offset = 0; offset < pages.size(); offset += stride) {
    for (size_t plane = 0; plane < kBytePlaneCount; ++plane) {
      values[plane][std::to_integer<size_t>(pages[offset + plane])] = true;
    }
  }
  // A heap of small objects has few values in the third byte of its pointers, and repeats whole
  // structures, which only a search for matches exploits.
  return values[2].count() >= 48 && 3 * values.back().count() < values[2].count();
}

void SplitBytePlanes(std::span<const std::byte> pages, std::span<std::byte> planes) {
  const size_t plane_bytes = pages.size() / kBytePlaneCount;
  for (size_t offset = 0; offset < plane_bytes; offset += sizeof(Vector)) {
    Tile tile;
    std::memcpy(&tile, &pages[offset * kBytePlaneCount], sizeof tile);
    tile = InterleaveHalves(InterleaveHalves(InterleaveHalves(InterleaveHalves(tile))));
    for (size_t plane = 0; plane < kBytePlaneCount; ++plane) {
      std::memcpy(&planes[plane * plane_bytes + offset], &tile[plane], sizeof(Vector));
    }
  }
}

void MergeBytePlanes(std::span<const std::byte> planes, std::span<std::byte> pages) {
  const size_t plane_bytes = pages.size() / kBytePlaneCount;
  for (size_t offset = 0; offset < plane_bytes; offset += sizeof(Vector)) {
    Tile tile;
    for (size_t plane = 0; plane < kBytePlaneCount; ++plane) {
      std::memcpy(&tile[plane], &planes[plane * plane_bytes + offset], sizeof(Vector));
    }
    tile = InterleaveHalves(InterleaveHalves(InterleaveHalves(tile)));
    std::memcpy(&pages[offset * kBytePlaneCount], &tile, sizeof tile);
  }
}

}  // namespace flockfork
