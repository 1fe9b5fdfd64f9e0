#pragma once

#include <map>
#include <stop_token>

#include "job_service/history/replica_directory.h"
#include "job_service/records/job_store.h"
#include "maintenance/host_context.h"
#include "maintenance/replica_rules.h"

namespace flockfork {

bool HasReplicaOn(const proto::ReplicatedFile& file, const std::string& host_name);

// Returns the name of the segment or the ID of the job that has the file `file_name`.
std::string GetFileOwnerName(const std::string& file_name);

// Small immutable files on the disks of two hosts: the history, and specs with credentials. A file
// exists for as long as etcd lists it. Thread-safe.
class ReplicatedFiles {
 public:
  explicit ReplicatedFiles(const HostContext& context) : context_(context) {}

  // Writes the replicas, and adds their listing to `request`, which must run at once. It fails if a
  // drain has started meanwhile, since that may have found its host empty.
  absl::Status WriteFile(const std::string& name, const std::string& content,
                         etcd::TxnRequest& request) const;
  // Returns NotFound if the file is not listed.
  absl::StatusOr<proto::ReplicatedFile> FindFile(const std::string& name) const;
  // Returns the files whose names start with `name_prefix`, by name.
  absl::StatusOr<std::map<std::string, proto::ReplicatedFile>> ListFiles(
      const std::string& name_prefix) const;
  // Rewrites a damaged replica that it finds. Returns DataLoss if all hosts have lost the file, and
  // otherwise Unavailable after a failure.
  absl::StatusOr<std::string> ReadFile(const proto::ReplicatedFile& file) const;
  // For a file that is no longer listed. A host that misses this deletes it in its next audit.
  void DeleteReplicas(const proto::ReplicatedFile& file) const;

  // Does nothing for an empty `file`.
  void DeleteReplicasIfUnlisted(const proto::ReplicatedFile& file) const {
    if (!file.name().empty() && absl::IsNotFound(FindFile(file.name()).status()))
      DeleteReplicas(file);
  }

  // Returns DataLoss if `host_name` certainly lacks an intact replica.
  absl::Status VerifyReplica(const proto::ReplicatedFile& file, const std::string& host_name) const;
  ListedFile DescribeFile(const proto::ReplicatedFile& file) const;

  // Writes `content` to live hosts that `file` does not list, and adds them, until it lists two.
  // Draining hosts are used last, and only with `allows_draining_hosts`. Adds the comparison
  // that WriteFile describes to `request`.
  absl::Status AddReplicas(proto::ReplicatedFile& file, const std::string& content,
                           bool allows_draining_hosts, etcd::TxnRequest& request) const;
  // Adds the replacement of `entry` with `file` to `request`, and runs it. Returns Aborted if a
  // comparison fails.
  absl::Status UpdateListing(const etcd::KeyValue& entry, const proto::ReplicatedFile& file,
                             etcd::TxnRequest request = {}) const;

 private:
  const HostContext& context_;
};

}  // namespace flockfork
