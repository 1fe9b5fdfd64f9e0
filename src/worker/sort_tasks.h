// A slice table has one row for each range: a RunSlice for each run, and then their digest.
#pragma once

#include <functional>
#include <string_view>

#include "genomics/alignments/sort_format.h"
#include "job_files/job_file_client.h"
#include "proto/map_output.pb.h"
#include "storage/storage_access.h"

namespace flockfork {

absl::StatusOr<JobFile> CreateSortFile(const JobFileClient& client);

// Calls `visit` with each slice of the range and its frames. That returns false if they are
// corrupt.
absl::Status VisitSlices(const proto::MergeRequest& request, const JobFileClient& client,
                         const JobFileReadOptions& options,
                         const std::function<bool(const RunSlice&, std::string_view)>& visit);

// Both add corrupt files to options.losses, which must not be null.
absl::StatusOr<proto::TaskSummary> BuildSliceTable(const proto::PartitionRequest& request,
                                                   const JobFileClient& client,
                                                   const JobFileReadOptions& options);
absl::StatusOr<proto::TaskSummary> MergeRange(const proto::MergeRequest& request,
                                              const proto::JobSettings& job,
                                              const StorageAccess& access,
                                              const JobFileReadOptions& options);

}  // namespace flockfork
