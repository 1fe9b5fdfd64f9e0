// A stream cuts each frame into fragments, one for each datagram.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "transport/wire/bytes.h"
#include "transport/wire/datagram.h"

namespace flockfork {

// The start of a stream datagram's payload. It is authenticated and not encrypted, so that the rest
// can be decrypted straight into its frame. All fragments of a frame but the last have the same
// size, and they have consecutive sequence numbers.
struct FragmentHeader {
  static constexpr size_t kSize = 7;
  static constexpr uint32_t kUnknownCount = 0xffff;

  uint32_t index = 0;
  uint32_t count = 0;
  uint32_t frame_bytes = 0;
  // How many datagrams before the frame some member may lack. Saturates at kUnknownCount.
  uint32_t unacknowledged_count = kUnknownCount;

  // Returns std::nullopt unless the header is consistent with the size of `payload`.
  static std::optional<FragmentHeader> Parse(std::span<const std::byte> payload);
  void Write(std::span<std::byte> payload) const;

  // The position of the fragment in the frame.
  size_t GetOffset() const { return index * DivideRoundingUp(frame_bytes, count); }
  size_t GetLength() const {
    return std::min(DivideRoundingUp(frame_bytes, count), frame_bytes - GetOffset());
  }

  // Given the fragment's `sequence`, returns one below which every member has every datagram.
  Sequence GetStableSequence(Sequence sequence) const {
    if (unacknowledged_count == kUnknownCount) return 0;
    return sequence - std::min(sequence, index + unacknowledged_count);
  }
};

inline constexpr size_t kFragmentOverheadBytes = kDatagramOverheadBytes + FragmentHeader::kSize;

}  // namespace flockfork
