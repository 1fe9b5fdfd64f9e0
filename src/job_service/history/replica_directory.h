#pragma once

#include <string>

#include "proto/job_hosts.grpc.pb.h"
#include "results/data_directory.h"

namespace flockfork {

// A writer lists a new replica in etcd within this time, or gives it up.
inline constexpr std::chrono::seconds kReplicaListingTimeout = 40s;

std::string ComputeSha256(const std::string& content);

// Serves this host's replicas of ReplicatedFiles, which only root can read. Thread-safe.
class ReplicaDirectory final : public proto::ReplicatedFiles::Service {
 public:
  ReplicaDirectory(std::string host_name, const DataDirectory& directory)
      : host_name_(std::move(host_name)), directory_(directory) {}

  grpc::Status WriteFile(grpc::ServerContext* call, const proto::ReplicaContent* request,
                         proto::ReplicaContent* reply) override;
  grpc::Status ReadFile(grpc::ServerContext* call, const proto::ReplicaContent* request,
                        proto::ReplicaContent* reply) override;
  grpc::Status DeleteFile(grpc::ServerContext* call, const proto::ReplicaContent* request,
                          proto::ReplicaContent* reply) override;

 private:
  absl::Status CheckRequest(const proto::ReplicaContent& file) const;
  // Returns DataLoss if the replica is missing, unreadable or corrupt.
  absl::StatusOr<std::string> ReadContent(const proto::ReplicaContent& file) const;
  absl::Status WriteContent(const proto::ReplicaContent& file) const;
  absl::Status VerifyContent(const proto::ReplicaContent& file) const;

  const std::string host_name_;
  const DataDirectory& directory_;
};

}  // namespace flockfork
