#pragma once

namespace flockfork {

// Loads libgcc_s, which pthread_exit would otherwise load in each task. Called at the fork point.
void LoadUnwinder();

}  // namespace flockfork
