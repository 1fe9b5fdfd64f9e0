// A regular file as a destination. Its staging directory, beside the output, holds:
//   data.EPOCH   The parts, at their offsets. Only the controller of EPOCH can rename it.
//   lease.EPOCH  Not empty while parts may be written. Each writer holds a shared lock on it.
//   index.EPOCH  The index, during the commit.
// The epoch is in the files' names, since a client of NFS keeps using a renamed directory.
#pragma once

#include <memory>

#include "storage/destination_storage.h"

namespace flockfork {

// Completes `destination`, which has its name and epoch.
absl::Status BeginSharedOutput(proto::Destination& destination);

// The result must not outlive `destination`.
std::unique_ptr<DestinationStorage> OpenSharedOutput(const proto::Destination& destination);

}  // namespace flockfork
