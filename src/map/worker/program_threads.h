#pragma once

namespace flockfork {

// Keeps the program's code from running in this process, where it could use CPU time, write files
// or exit. Suspends every other thread permanently, and blocks all signals of the calling one.
void SuspendProgram();

}  // namespace flockfork
