// The tasks that bring the mates of a BAM or CRAM lane together. See journal/collation.md.
#pragma once

#include "proto/map_task.pb.h"
#include "storage/storage_access.h"

namespace flockfork {

// `collation_result` is RecordBounds, or empty if a guess has failed.
absl::StatusOr<proto::TaskSummary> DecodeRange(const proto::DecodeRequest& request,
                                               const StorageAccess& access);

// `collation_result` is a CollatedRange. Adds corrupt files to options.losses.
absl::StatusOr<proto::TaskSummary> CollateRange(const proto::CollateRequest& request,
                                                const JobFileClient& client,
                                                const JobFileReadOptions& options);

}  // namespace flockfork
