// `flockfork run-job`, which a daemon starts for one epoch of a job.
#pragma once

#include "map/job/map_job.h"

namespace flockfork {

using MapOptionParser = std::function<absl::StatusOr<MapOptions>(std::vector<std::string>)>;

// Reads a ControllerOrder from standard input, and runs it with the submitter's credentials. The
// calling process is as for RunMapJob.
absl::StatusOr<int> RunPoolController(const std::string& admin_socket_path,
                                      const MapOptionParser& parse_options);

}  // namespace flockfork
