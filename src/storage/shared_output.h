// A regular file as a destination. Its staging directory, beside the output, holds:
//   data.EPOCH     The parts, at their offsets. Its rename is the commit, and its unlink the fence.
//   lease.EPOCH    Not empty while parts may be written. Each writer holds a shared lock on it.
//   writers.EPOCH  A file for each writer whose lock the controller may not see.
//   copy.EPOCH     Replaces data.EPOCH if a writer does not finish.
//   index.EPOCH    With its suffix: the index, during the commit.
//   renamed-index-VERSION  With its suffix: identifies the index once it may have been renamed.
//   old-INODE      The indexes of the earlier output, which has that inode, just before the rename.
#pragma once

#include <memory>

#include "storage/destination_storage.h"

namespace flockfork {

// Completes `destination`, which has its name and epoch.
absl::Status BeginSharedOutput(proto::Destination& destination);

// Returns the path of data.EPOCH.
std::string GetStagedDataPath(const proto::Destination& destination);

// Waits for the writers of parts, and keeps them from changing the file. That can take a copy.
absl::Status SealSharedOutput(proto::Destination& destination);

// The result must not outlive `destination`.
std::unique_ptr<DestinationStorage> OpenSharedOutput(const proto::Destination& destination);

}  // namespace flockfork
