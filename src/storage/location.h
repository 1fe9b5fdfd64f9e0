// Ranged reads of a job's inputs, on any host. JobStorage::ResolveInput gives their locations.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "storage/storage_access.h"

namespace flockfork {

// `name` is for messages.
proto::Location MakeJobFileLocation(const std::string& name, const proto::JobFileName& job_file,
                                    uint64_t size_bytes);

// Fills `destination` from `offset` on. The range must end within location.size_bytes(). A call
// costs an open(2) or one request on a pooled connection, so read at least 1 MiB at a time.
// Caches can hide a change of a file, so a job calls JobStorage::CheckInputs before it commits.
absl::Status ReadRange(const proto::Location& location, uint64_t offset,
                       std::span<char> destination, const StorageAccess& access);

// Repeats `operation` while it fails for a job file on an unreachable host. It is for the files of
// the controller's host, which cannot be replaced, so that its outage is no fault of the task.
absl::StatusOr<std::string> RetryWhileUnreachable(
    const std::function<absl::StatusOr<std::string>(const StorageAccess&)>& operation,
    StorageAccess access);

}  // namespace flockfork
