#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

namespace flockfork {

// SHA-256 of one page's bytes, independent of its index and generation.
using PageDigest = std::array<uint8_t, 32>;

// Replaces the digest of a page for which two were reported. It matches no bytes.
inline constexpr PageDigest kAmbiguousDigest = {1};

// Writes the digest of each page of `pages` to `digests`, which has one element for each page.
// Thread-safe.
void ComputePageDigests(std::span<const std::byte> pages, std::span<PageDigest> digests);

}  // namespace flockfork
