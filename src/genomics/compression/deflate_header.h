#pragma once

#include <bitset>
#include <cstdint>
#include <optional>
#include <string_view>

namespace flockfork {

using ByteSet = std::bitset<256>;

// If the header of a non-final deflate block with complete dynamic codes (RFC 1951, 3.2.7) starts
// at `bit_offset`, returns the literals that have a code in it.
std::optional<ByteSet> ParseDynamicHeader(std::string_view bytes, uint64_t bit_offset);

// Returns whether a non-final stored or fixed block without text, as from a flush, starts there.
bool IsEmptyBlock(std::string_view bytes, uint64_t bit_offset);

}  // namespace flockfork
