#pragma once

#include <cstddef>

#include "base/time.h"

namespace flockfork {

// Below kMaxRpcMessageBytes.
inline constexpr size_t kMaxParentResponseBytes = size_t{60} << 20;

inline constexpr Duration kCancellationPollInterval = 100ms;

// `flockfork serve` tries to reach its daemon at this interval.
inline constexpr Duration kParentReconnectInterval = 100ms;
// For this long after its start, a daemon waits for the parents of its previous run.
inline constexpr Duration kParentReconnectTimeout = 1500ms;
inline constexpr Duration kParentProbeTimeout = kParentReconnectTimeout + 500ms;

}  // namespace flockfork
