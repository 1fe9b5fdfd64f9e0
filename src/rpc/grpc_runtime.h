#pragma once

namespace flockfork {

// Sends gRPC's log messages to spdlog. A program that calls this also gets the reduced thread
// pools of grpc_runtime.cc.
void ConfigureGrpcRuntime();

}  // namespace flockfork
