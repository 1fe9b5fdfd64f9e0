#pragma once

#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "maintenance/host_context.h"
#include "store/fork_catalog.h"

namespace flockfork {

// Reconciles this host's disk with the ledger: restores the replicas that are missing or corrupt,
// and deletes the files that the ledger shows to be obsolete. The absence of a record shows
// nothing, because etcd may have been restored from a backup, so such files are quarantined. So is
// a confirmed replica whose digest the ledger does not name.
class DiskAudit {
 public:
  // Younger replicas are kept, because a replica is written before the record that refers to it.
  static constexpr std::chrono::seconds kMinOrphanAge = 120s;
  // Each pass verifies the checksums of one in this many replicas: each about once a day.
  static constexpr uint64_t kPassesPerScrub = 288;

  explicit DiskAudit(const HostContext& context);

  // Returns true if a read has found damage that is not yet known, or the disk has just failed.
  bool TakeNewDamage();
  absl::Status RunPass(const std::stop_token& stop_token);

 private:
  struct UnlistedReplica {
    std::string fork_id;
    uint32_t clone_id = 0;
    DataDirectory::Entry file;
  };

  absl::Status CleanForksWithoutRecord();
  absl::Status RecoverQuarantinedResults();
  absl::Status CleanForkWithoutRecord(const std::string& fork_id);
  std::vector<UnlistedReplica> ListUnlistedReplicas(const std::vector<ReplicaEntry>& entries) const;
  void ConfirmListedReplicas(const std::vector<ReplicaEntry>& entries) const;
  // Adds `replica` to `surplus_replicas` if it is a further copy of a result in the ledger.
  absl::Status CleanUnlistedReplica(const UnlistedReplica& replica,
                                    std::vector<UnlistedReplica>& surplus_replicas);
  absl::Status CleanSurplusReplicas(std::vector<UnlistedReplica> replicas,
                                    const std::stop_token& stop_token);
  // Returns true if two other hosts have proved that they hold the result. If no listed host holds
  // it, lists this host instead.
  absl::StatusOr<bool> CheckSurplusReplica(const UnlistedReplica& replica,
                                           const std::stop_token& stop_token);
  absl::Status CheckReplica(const ReplicaEntry& entry, bool should_verify,
                            const std::stop_token& stop_token);

  const HostContext& context_;
  const DataDirectory& directory_;
  std::set<DataDirectory::FileKey> damaged_files_;
  bool was_accessible_ = true;
  uint64_t pass_number_;
};

}  // namespace flockfork
