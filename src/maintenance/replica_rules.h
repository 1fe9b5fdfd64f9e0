// The rules that all kinds of replicated file share: results, the parts of stored images, segments
// of the job history, and specs with credentials. A host deletes its copy only after a tombstone,
// or once two other hosts have verified theirs. A copy whose file etcd does not list is
// quarantined, because etcd may have been restored from a backup.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "results/replica_client.h"

namespace flockfork {

// A file that etcd lists.
struct ListedFile {
  std::string description;  // For messages.
  std::vector<std::string> host_names;
  // Succeeds if the daemon of that name holds the file, and cancels a pending deletion there.
  // Returns DataLoss if it certainly does not. Without `reads_content`, it may check less.
  std::function<absl::Status(const std::string& host_name, bool reads_content)> verify_replica;
};

// `result` can also be a part of a stored image.
ListedFile DescribeListedResult(const ReplicaClient& client, const proto::ResultReference& result,
                                const std::stop_token& stop_token);

struct ReplicaCensus {
  int verified_count = 0;
  std::string lost_host_name;  // One that lacks the file, or else one that is down.
  absl::Status failure;        // The first.
};

ReplicaCensus VerifyListedReplicas(HostDirectory& hosts, const ListedFile& file,
                                   bool reads_content);

// Lists this host in place of `old_host_name`, or in addition if that is empty.
using ReplicaLister = absl::FunctionRef<absl::Status(const std::string& old_host_name)>;

// For a copy on `this_host_name`, which `file` does not list. Returns true if it may be deleted,
// which requires `is_old`: a copy is written before etcd lists it. If no listed host holds the
// file, verifies the copy and calls `list_this_host`.
absl::StatusOr<bool> ReconcileSurplusReplica(HostDirectory& hosts,
                                             const std::string& this_host_name,
                                             const ListedFile& file, bool is_old,
                                             ReplicaLister list_this_host);

// Deletes this host's copy of a file if `is_obsolete` and then `fence_listing` return true. The
// latter returns false if etcd lists this host. Otherwise it changes the revision that each write
// which would list this host compares. Such a writer reads that revision, and then writes or
// verifies the copy, which cancels this call. So either its write fails or the copy stays, however
// long it stalls.
absl::Status DeleteUnlistedReplica(const DataDirectory& directory, const std::string& fork_id,
                                   const std::string& file_name,
                                   absl::FunctionRef<absl::StatusOr<bool>()> is_obsolete,
                                   absl::FunctionRef<absl::StatusOr<bool>()> fence_listing);

// Returns DataLoss, with `removal_command` in its message, if one host of `file` is down and the
// other one reports its replica as missing or corrupt. No drain can then move the file.
absl::Status CheckFileIsMovable(HostDirectory& hosts, const ListedFile& file,
                                const std::string& removal_command);

// Moves a file of `directory` to its quarantine, and logs and counts that.
absl::Status QuarantineReplica(const DataDirectory& directory, const std::string& fork_id,
                               const std::string& file_name);

}  // namespace flockfork
