// What delta_test and its guest agree on.
#pragma once

#include <cstdint>

namespace flockfork {

// The guest fills the first range once, and changes the second by the route in its arguments.
inline constexpr uint64_t kRangeBytes = uint64_t{4} << 20;
inline constexpr uint64_t kConstantAddress = uint64_t{1} << 44;
inline constexpr uint64_t kChangingAddress = kConstantAddress + 2 * kRangeBytes;

}  // namespace flockfork
