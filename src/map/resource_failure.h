#pragma once

namespace flockfork {

// Makes a failed allocation or thread creation in any thread end the process with a message and
// status 1. The job is then cleaned up as after SIGKILL.
void InstallResourceFailureHandlers();

}  // namespace flockfork
