// Rejected: trims the tops of all glibc arenas. See "Memory growth" in journal/pool-scale.md.
#pragma once

namespace flockfork {

// Limits the number of arenas, and lets them keep free memory until ReleaseFreeMemory, so that the
// buffers of a transfer are not faulted in again and again. Call it before starting threads.
void ConfigureAllocator();

// Returns the free memory of all arenas to the kernel. Not thread-safe.
void ReleaseFreeMemory();

}  // namespace flockfork
