#pragma once

#include <absl/status/status.h>

namespace flockfork {

// Sends gRPC's log messages to spdlog, and limits its idle threads and the memory that they keep.
// Call it before starting threads.
void ConfigureGrpcRuntime();

// Gives a TCP socket the options of gRPC's own.
absl::Status SetLowLatencyOptions(int fd);

}  // namespace flockfork
