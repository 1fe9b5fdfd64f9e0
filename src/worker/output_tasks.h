// The tasks that turn the job files of alignment tasks into the job's output.
#pragma once

#include "proto/map_task.pb.h"
#include "storage/storage_access.h"

namespace flockfork {

// Runs the partition, merge or write request of `input`. It can block for ever on a file system.
absl::StatusOr<proto::TaskSummary> RunOutputTask(const proto::TaskInput& input,
                                                 const StorageAccess& access);

// Moves the large fields of `summary` to `file`, or to a new one, which the summary then names.
void StoreLargeFields(proto::TaskSummary& summary, const JobFileClient& client,
                      std::optional<JobFile> file = {});

// Lets the redundant uploads of this process end before it does.
void WaitForUploads(Duration timeout);

}  // namespace flockfork
