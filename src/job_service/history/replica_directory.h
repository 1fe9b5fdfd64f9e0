#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>

#include "proto/job_hosts.grpc.pb.h"
#include "results/data_directory.h"

namespace flockfork {

// A writer lists a new replica in etcd within this time, or gives it up.
inline constexpr std::chrono::seconds kReplicaListingTimeout = 40s;

std::string ComputeSha256(const std::string& content);

// This host's replicas of ReplicatedFiles, which only root can read. Thread-safe.
class ReplicaDirectory final : public proto::ReplicatedFiles::Service {
 public:
  explicit ReplicaDirectory(const DataDirectory& data_directory)
      : data_directory_(data_directory),
        path_(data_directory.GetTemporaryDirectory().parent_path() / "job-replicas") {}

  grpc::Status WriteFile(grpc::ServerContext* call, const proto::ReplicaContent* request,
                         proto::ReplicaContent* reply) override;
  grpc::Status ReadFile(grpc::ServerContext* call, const proto::ReplicaContent* request,
                        proto::ReplicaContent* reply) override;
  grpc::Status DeleteFile(grpc::ServerContext* call, const proto::ReplicaContent* request,
                          proto::ReplicaContent* reply) override;

  // Returns the files that nobody has written or verified within kReplicaListingTimeout.
  std::vector<std::string> ListOldFiles() const;
  void DeleteFileIfOld(const std::string& name) const;

 private:
  bool IsFileOld(const std::string& name) const;
  absl::StatusOr<std::filesystem::path> GetFilePath(const std::string& name) const;
  absl::StatusOr<std::string> ReadContent(const proto::ReplicaContent& file) const;
  absl::Status WriteContent(const proto::ReplicaContent& file) const;

  const DataDirectory& data_directory_;
  const std::filesystem::path path_;
};

}  // namespace flockfork
