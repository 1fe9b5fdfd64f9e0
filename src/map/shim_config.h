#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace flockfork {

enum class ForkPoint {
  kAuto,  // Chosen by the name of the program.
  kOpen,  // The first open of an input.
  kRead,  // The first read of an input.
};

// The settings of `flockfork map` that take effect inside the program.
struct ShimOptions {
  uint32_t clone_count = 0;
  uint32_t max_attempts = 3;
  uint32_t fork_timeout_ms = 5000;
  ForkPoint fork_point = ForkPoint::kAuto;
  std::string process_pattern;  // If not empty, only a process with a matching name can fork.
  std::vector<std::string> log_file_patterns;
  bool always_stream_input = false;
  // With few streams, the first clones have their input early, and their faults fetch the index for
  // all clones while the others still wait for theirs. See journal/map-streaming.md.
  uint32_t max_stream_count = 8;
};

struct ShimInput {
  std::string argument;  // What replaced the placeholder in the command.
  std::string absolute_path;
  // Set if the command also names the file literally, as its reference. Only opens of `argument`
  // are then opens of the input. Otherwise any path to the file is.
  bool is_matched_by_spelling = false;
  uint64_t device = 0;
  uint64_t inode = 0;
};

// Passed from the command to the shim in each process of the program, through the environment.
struct ShimConfig {
  ShimOptions options;
  std::vector<ShimInput> inputs;
  std::string socket_path;
  uint64_t stdout_device = 0;
  uint64_t stdout_inode = 0;
};

// Sets the environment variable of the calling process. Not thread-safe.
void ExportShimConfig(const ShimConfig& config);

// Returns std::nullopt if the variable is absent, malformed or of another version.
std::optional<ShimConfig> ImportShimConfig();

}  // namespace flockfork
