// A controller works only on a host that has the submitter's files.
#pragma once

#include <filesystem>

#include "base/status.h"
#include "map/job/map_job.h"
#include "proto/job_calls.pb.h"

namespace flockfork {

// `path` need not exist, but its directory must, and is canonical.
absl::StatusOr<proto::JobPath> DescribeJobPath(const std::filesystem::path& path);

std::filesystem::path GetJobDirectory(const proto::JobPath& path);

// Returns Unavailable unless this process has the submitter's directory.
absl::Status CheckJobPath(const proto::JobPath& path);

// Adds the paths of the merged files to `options`. Returns Unavailable if one of the job's paths
// leads elsewhere than it did for the submitter. A cleanup omits such a report instead.
absl::Status RestoreJobPaths(const proto::ControllerOrder& order, MapOptions& options);

}  // namespace flockfork
