#pragma once

#include "base/status.h"
#include "config/daemon_config.h"
#include "proto/job_files.pb.h"

namespace flockfork {

// Returns NotFound unless this host's clones would have the files of `query` at its path. Reads
// only the mount table, so it neither waits for a file server nor tells whether a file exists.
absl::Status AnswerMountQuery(const proto::JobFileRequest::MountQuery& query,
                              const DaemonConfig::Files& config);

}  // namespace flockfork
