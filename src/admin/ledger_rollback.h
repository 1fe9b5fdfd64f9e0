// Protects a host's results from a ledger that has lost writes, as after a restore from a backup.
// Such a ledger lacks forks and commits, which the disk audit would take for removals.
#pragma once

#include "base/status.h"
#include "base/time.h"
#include "results/data_directory.h"
#include "store/etcd_client.h"

namespace flockfork {

// Makes the process exit, and so end its clones, if `etcd` rolls back: their attempt numbers and
// every revision in memory belong to the lost history. `directory` must outlive `etcd`.
void ExitOnLedgerRollback(EtcdClient& etcd, const DataDirectory& directory);

// Call before any other use of `etcd`. If the ledger is older than `directory` remembers, gives the
// pool a new ID, so that every host quarantines the files that the ledger does not know.
absl::Status CheckLedgerHistory(EtcdClient& etcd, const DataDirectory& directory,
                                TimePoint deadline);

// Stores the newest known revision for the next CheckLedgerHistory, if the host has files.
absl::Status SaveLedgerRevision(const EtcdClient& etcd, const DataDirectory& directory);

}  // namespace flockfork
