// A frame is the unit that is read, compressed and installed at once: a list of pages, their
// digests and, unless it is an offer, their bytes. A stream carries it in one or more fragments.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "memory/page_set.h"
#include "transport/page_digest.h"
#include "transport/wire/byte_buffer.h"
#include "transport/wire/bytes.h"

namespace flockfork {

inline constexpr size_t kMaxDataFramePageCount = 64;
inline constexpr size_t kMaxOfferPageCount = 512;
inline constexpr size_t kMaxFrameBytes = kMaxDataFramePageCount * (kPageSize + 64);

enum class Encoding : uint8_t {
  kRaw,
  kLz4,
  kZstd,
  kOffer,       // Digests only.
  kZstdPlanes,  // EncodeFrame uses it in place of kZstd for an array of words.
};

struct Frame {
  Encoding encoding = Encoding::kRaw;
  // Whether the pages are among those sent to the whole group, even if this copy is a unicast.
  // An offer to the group that is not shared is speculative: no clone has needed its pages.
  bool is_shared = false;
  PageList pages;
  std::vector<PageDigest> digests;
  std::span<const std::byte> payload;
};

// Returns an empty buffer with room for any encoding of `page_count` pages.
ByteBuffer AllocateFrameBuffer(Encoding encoding, size_t page_count);

// Serializes `frame`, whose payload is the uncompressed pages, to an empty `buffer`. Raw pages that
// are in its spare bytes already are not copied. Falls back to Encoding::kRaw if compression does
// not reduce the size.
ByteBuffer EncodeFrame(const Frame& frame, ByteBuffer buffer);

// Returns std::nullopt unless `encoded` is well-formed and its pages are below `image_page_count`.
// The result's payload points into `encoded`.
std::optional<Frame> ParseFrame(std::span<const std::byte> encoded, uint64_t image_page_count);

// Returns the pages of a parsed data frame, which are in its payload or in `buffer`, or
// std::nullopt if the payload does not decompress to exactly their size.
std::optional<std::span<const std::byte>> DecodePages(const Frame& frame, Bytes& buffer);

}  // namespace flockfork
