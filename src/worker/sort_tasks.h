// A slice table has one row for each range: a RunSlice for each run, and then their digest.
#pragma once

#include "job_files/job_file_client.h"
#include "proto/map_output.pb.h"
#include "storage/storage_access.h"

namespace flockfork {

// Both add corrupt files to options.losses, which must not be null.
absl::StatusOr<proto::TaskSummary> BuildSliceTable(const proto::PartitionRequest& request,
                                                   const JobFileClient& client,
                                                   const JobFileReadOptions& options);
absl::StatusOr<proto::TaskSummary> MergeRange(const proto::MergeRequest& request,
                                              const proto::JobSettings& job,
                                              const StorageAccess& access,
                                              const JobFileReadOptions& options);

}  // namespace flockfork
