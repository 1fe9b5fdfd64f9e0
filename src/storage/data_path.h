#pragma once

#include <cstdint>

namespace flockfork {

// The values of --data-path.
enum class DataPath : uint8_t { kAuto, kDirect, kSubmitter };

}  // namespace flockfork
