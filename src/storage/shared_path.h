// A worker has the parent's file view, in which a path of the submitter can lead to the same file,
// to a served copy, to a private overlay or to a file of the worker's host.
#pragma once

#include <string>

#include "base/status.h"
#include "proto/storage.pb.h"

namespace flockfork {

// `path` is canonical.
absl::StatusOr<proto::SharedPath> DescribeSharedPath(const std::string& path);

// Returns Unavailable unless the mount of `path` in this process can be the submitter's. It reads
// only the mount table, because a lookup of a served path can block or fail the clone. The caller
// then identifies the file that it has opened.
absl::Status CheckSharedMount(const proto::SharedPath& path);

// Returns `error_number` as an error with the codes of storage_access.h.
absl::Status MakeFileError(int error_number, const std::string& message);

}  // namespace flockfork
