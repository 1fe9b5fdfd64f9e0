#pragma once

#include <cstddef>
#include <functional>

namespace flockfork {

void AllocateAndFree(size_t size_bytes);

// Keeps the program's code from running in this process, where it could use CPU time, write files
// or exit. Suspends every other thread permanently, and blocks all signals of the calling one.
// While `allocate_and_free` waits for a lock of those threads, they resume and are suspended again.
void SuspendProgram(const std::function<void(size_t)>& allocate_and_free = AllocateAndFree);

}  // namespace flockfork
