#pragma once

#include <filesystem>
#include <vector>

#include "results/data_directory.h"

namespace flockfork {

class EtcdClient;

// Returns the paths of the results in `directory` that the ledger lacks: those in quarantine, and
// the confirmed ones that the disk audit has yet to move there. Quarantined parts of stored images
// and of the job history count too.
absl::StatusOr<std::vector<std::filesystem::path>> FindUnlistedResults(
    const DataDirectory& directory, EtcdClient& etcd);

}  // namespace flockfork
