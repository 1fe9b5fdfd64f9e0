#pragma once

namespace flockfork {

// Sends gRPC's log messages to spdlog, and limits its idle threads and the memory that they keep.
// Call it before starting threads.
void ConfigureGrpcRuntime();

}  // namespace flockfork
