#include "admin/ledger_rollback.h"

#include <spdlog/spdlog.h>

#include "store/host_catalog.h"

namespace flockfork {

void ExitOnLedgerRollback(EtcdClient& etcd, const DataDirectory& directory) {
  etcd.SetRollbackHandler([&directory] {
    // The ledger may pass the known revision again before the daemon has restarted.
    directory.WriteLedgerRevision(INT64_MAX).IgnoreError();
    spdlog::critical("stopping; the next start quarantines the results that etcd has lost");
    _exit(EXIT_FAILURE);
  });
}

absl::Status CheckLedgerHistory(EtcdClient& etcd, const DataDirectory& directory,
                                TimePoint deadline) {
  HostCatalog catalog(etcd);
  FF_ASSIGN_OR_RETURN(const std::string pool_id, catalog.GetPoolId(deadline));
  if (etcd.GetKnownRevision() >= directory.ReadLedgerRevision()) return absl::OkStatus();
  if (pool_id == directory.ReadPoolId()) {
    spdlog::error("etcd is older than this host's files; the pool gets a new ID");
    FF_RETURN_IF_ERROR(catalog.RetirePoolId(pool_id, deadline));
  }
  return directory.WriteLedgerRevision(etcd.GetKnownRevision());
}

absl::Status SaveLedgerRevision(const EtcdClient& etcd, const DataDirectory& directory) {
  const int64_t revision = etcd.GetKnownRevision();
  if (revision <= directory.ReadLedgerRevision() || directory.ListForks().empty()) {
    return absl::OkStatus();
  }
  return directory.WriteLedgerRevision(revision);
}

}  // namespace flockfork
