// The program that `flockfork map` and `flockfork serve` hold at its fork point.
#pragma once

#include "cli/command.h"
#include "genomics/profiles/profile_evaluation.h"
#include "proto/job_request.pb.h"

namespace flockfork {

struct MapProgram {
  std::vector<std::string> command;  // With placeholders for the inputs.
  ProfileOptions profile_options;
  GuestLaunchOptions launch_options;
  std::vector<CLI::Option*> parser_options;  // Those that fill the other members.
};

// Adds the last options and the final argument of `command`. `program` must outlive parsing.
void AddMapProgramOptions(CLI::App& command, MapProgram& program);

// Returns the part of the identity of the parsed `program` that is known without running it.
proto::ProgramIdentity DescribeMapProgram(const MapProgram& program);

// ExecuteGuest with libflockfork_map.so preloaded.
absl::Status ExecuteWithShim(const GuestLaunchOptions& options,
                             const std::vector<std::string>& command);

}  // namespace flockfork
