#pragma once

namespace flockfork {

// Blocks SIGINT, SIGTERM, SIGHUP, SIGPIPE and SIGXFSZ in the calling thread and in those that it
// starts.
void BlockStopSignals();

// Returns the number of the next SIGINT, SIGTERM or, unless it is ignored, SIGHUP.
int WaitForStopSignal();

}  // namespace flockfork
