#include "results/unlisted_results.h"

#include "base/status.h"
#include "results/replica_file.h"
#include "store/fork_catalog.h"
#include "store/fork_store.h"

namespace flockfork {
namespace {

constexpr Duration kLedgerReadTimeout = 5s;

// Returns whether the ledger has the result in `file`, or has recorded its removal.
absl::StatusOr<bool> IsResultAccountedFor(EtcdClient& etcd, const std::string& fork_id,
                                          uint32_t clone_id, const DataDirectory::Entry& file) {
  const TimePoint deadline = Clock::now() + kLedgerReadTimeout;
  const auto state = ForkStore(etcd).ReadMember(fork_id, clone_id, deadline);
  if (state.ok()) {
    return GetReplicaFileName(clone_id, state->members[clone_id].result().digest()) == file.name;
  }
  if (absl::IsOutOfRange(state.status())) return false;
  if (!absl::IsNotFound(state.status())) return state.status();
  const auto tombstone = ForkCatalog(etcd).ReadTombstone(fork_id, deadline);
  if (absl::IsNotFound(tombstone.status())) return false;
  FF_RETURN_IF_ERROR(tombstone.status());
  return IsReplicaObsolete(*tombstone, clone_id, file);
}

}  // namespace

absl::StatusOr<std::vector<std::filesystem::path>> FindUnlistedResults(
    const DataDirectory& directory, EtcdClient& etcd) {
  std::vector<std::filesystem::path> paths;
  for (const DataDirectory::Entry& fork : directory.ListForks()) {
    for (const DataDirectory::Entry& file : directory.ListFiles(fork.name)) {
      const std::optional<uint32_t> clone_id = ParseReplicaFileName(file.name);
      if (!clone_id || !file.is_confirmed) continue;
      FF_ASSIGN_OR_RETURN(const bool is_accounted_for,
                          IsResultAccountedFor(etcd, fork.name, *clone_id, file));
      if (is_accounted_for) continue;
      FF_ASSIGN_OR_RETURN(const auto fork_path, directory.GetForkPath(fork.name));
      paths.push_back(fork_path / file.name);
    }
  }
  // Last, so that a concurrent audit hides no file.
  for (std::filesystem::path& path : directory.ListQuarantinedFiles()) {
    if (ParseReplicaFileName(path.filename().string()) ||
        path.parent_path().filename() == kJobReplicasId) {
      paths.push_back(std::move(path));
    }
  }
  return paths;
}

}  // namespace flockfork
