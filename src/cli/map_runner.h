// The work of `flockfork map` after its command line is parsed.
#pragma once

#include "cli/map_program.h"
#include "map/job/map_job.h"

namespace flockfork {

struct MapArguments {
  MapOptions options;
  std::vector<std::string> job_arguments;    // As in DetachedSubmission.
  std::vector<CLI::Option*> parser_options;  // All but those of `program`.
  MapProgram program;
  std::optional<std::string> parent_name;
  bool is_detached = false;
  std::string job_key;
  int priority = 0;
};

// Returns the exit status. The calling process is as for RunMapJob.
absl::StatusOr<int> RunMapCommand(MapArguments arguments);

}  // namespace flockfork
