#pragma once

#include <cstdint>

namespace flockfork {

// Returns the memory that is free or that the kernel can reclaim, on the machine and within the
// limits of this process's cgroups (version 2).
uint64_t ReadAvailableMemoryBytes();

}  // namespace flockfork
