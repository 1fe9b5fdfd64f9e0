// Byte plane N of an array of 64-bit words holds byte N of each word. The bytes of one plane of an
// index or a hash table have similar values, so planes compress better and faster than the words.
#pragma once

#include <cstddef>
#include <span>

namespace flockfork {

inline constexpr size_t kBytePlaneCount = 8;

// Whether a sample of `pages` has both planes that are nearly random and planes that are not.
bool IsWordArray(std::span<const std::byte> pages);

// Both arguments have the same size, which is a multiple of the page size.
void SplitBytePlanes(std::span<const std::byte> pages, std::span<std::byte> planes);
void MergeBytePlanes(std::span<const std::byte> planes, std::span<std::byte> pages);

}  // namespace flockfork
