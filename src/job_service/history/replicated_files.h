#pragma once

#include <map>
#include <stop_token>

#include "job_service/history/replica_directory.h"
#include "job_service/records/job_store.h"
#include "maintenance/host_context.h"

namespace flockfork {

// Small immutable files on the disks of two hosts: the history, and specs with credentials. A file
// exists for as long as etcd lists it. Thread-safe.
class ReplicatedFiles {
 public:
  // Since when each host has been down, by name.
  using DownTimes = std::map<std::string, TimePoint>;

  explicit ReplicatedFiles(const HostContext& context) : context_(context) {}

  // Writes the replicas. Returns the operation that lists the file, which must run at once.
  absl::StatusOr<etcd::Operation> WriteFile(const std::string& name,
                                            const std::string& content) const;
  // Returns NotFound if the file is not listed.
  absl::StatusOr<proto::ReplicatedFile> FindFile(const std::string& name) const;
  // Returns the files whose names start with `name_prefix`, by name.
  absl::StatusOr<std::map<std::string, proto::ReplicatedFile>> ListFiles(
      const std::string& name_prefix) const;
  // Returns DataLoss if all its hosts have lost it, and otherwise Unavailable after a failure.
  absl::StatusOr<std::string> ReadFile(const proto::ReplicatedFile& file) const;
  // For a file that is no longer listed. A host that misses this runs DeleteUnlistedReplicas.
  void DeleteReplicas(const proto::ReplicatedFile& file) const;

  // Does nothing for an empty `file`.
  void DeleteReplicasIfUnlisted(const proto::ReplicatedFile& file) const {
    if (!file.name().empty() && absl::IsNotFound(FindFile(file.name()).status()))
      DeleteReplicas(file);
  }

  // Verifies the replicas of hosts that have restarted, and replaces those that are missing, or on
  // a host that is draining or has been down for some seconds.
  absl::Status RepairFiles(DownTimes& down_times, TimePoint now,
                           const std::stop_token& stop_token) const;
  absl::Status DeleteUnlistedReplicas(const ReplicaDirectory& directory) const;

 private:
  absl::Status AddReplicas(proto::ReplicatedFile& file, const std::string& content) const;
  absl::Status RepairFile(const etcd::KeyValue& entry, const std::vector<proto::HostRecord>& hosts,
                          DownTimes& down_times, TimePoint now) const;

  const HostContext& context_;
};

}  // namespace flockfork
