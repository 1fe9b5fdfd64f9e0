#pragma once

#include <cstdint>
#include <optional>

namespace flockfork {

// Returns a machine-wide count that increases whenever the kernel moves an anonymous page to
// another frame or swap slot, or std::nullopt if it is unavailable. See journal/image-delta.md.
std::optional<uint64_t> ReadPageMoveCount();

}  // namespace flockfork
