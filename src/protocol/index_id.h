#pragma once

namespace flockfork {

// Tells apart the indexes that one program loads. The daemon reads it from /proc/PID/environ.
inline constexpr char kIndexIdVariable[] = "FLOCKFORK_INDEX_ID";
// The value with which `flockfork map` starts a program. The shim overwrites it in place.
inline constexpr char kInitialIndexId[] = "0000000000000000-0000000000000000";

}  // namespace flockfork
