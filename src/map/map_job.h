#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "map/profiles/profile_evaluation.h"
#include "map/program_process.h"
#include "map/shim_config.h"

namespace flockfork {

struct MapOptions {
  std::vector<std::string> command;      // With placeholders for the inputs.
  std::vector<std::string> input_paths;  // One file, or two mate files.
  std::string output_path;               // "-" is standard output.
  std::string report_path;               // Empty for no report.
  std::optional<uint64_t> header_line_count;
  bool allow_split_dependence = false;
  ProfileOptions profile_options;
  ShimOptions shim_options;
};

// Runs `flockfork map`. Returns 0 if the output is complete, or 128 plus the number of the signal
// that interrupted the job. On an error or a signal, it first ends the clones and the program and
// deletes the partial output file.
//
// The calling process must have one thread and should exit afterwards: SIGINT, SIGTERM, SIGHUP and
// SIGPIPE stay blocked, and threads that are blocked on a dead host or a full pipe stay behind.
absl::StatusOr<int> RunMapJob(const MapOptions& options, AdminClient client,
                              const CommandExecutor& execute);

}  // namespace flockfork
