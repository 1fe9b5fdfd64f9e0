// A controller works only on a host that has the submitter's files.
#pragma once

#include <filesystem>

#include "base/status.h"
#include "proto/job_records.pb.h"

namespace flockfork {

// `path` need not exist, but its directory must.
absl::StatusOr<proto::JobPath> DescribeJobPath(const std::filesystem::path& path);

std::filesystem::path GetJobDirectory(const proto::JobPath& path);

// Returns Unavailable unless this process has the submitter's directory.
absl::Status CheckJobPath(const proto::JobPath& path);

}  // namespace flockfork
