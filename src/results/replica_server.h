#pragma once

#include "proto/results.grpc.pb.h"
#include "results/data_directory.h"
#include "results/replica_client.h"

namespace flockfork {

// Serves this host's replicas and logs to other daemons. The calling daemon has checked that its
// user may access the fork.
class ReplicaServer : public proto::ReplicaServiceV1::Service {
 public:
  template <typename Request, typename Response>
  using Stream = grpc::ServerReaderWriter<Response, Request>;

  ReplicaServer(const std::string& host_name, const DataDirectory& directory, ReplicaClient& client)
      : directory_(directory), client_(client) {
    acceptance_.add_replica_hosts(host_name);
  }

  grpc::Status WriteReplica(
      grpc::ServerContext* context,
      Stream<proto::WriteReplicaRequest, proto::ResultRecord>* stream) override;
  grpc::Status CopyReplica(grpc::ServerContext* context,
                           Stream<proto::ResultReference, proto::ResultRecord>* stream) override;
  grpc::Status VerifyReplica(grpc::ServerContext* context,
                             Stream<proto::VerifyReplicaRequest, proto::Chunk>* stream) override;
  grpc::Status ReadReplica(grpc::ServerContext* context,
                           Stream<proto::ReadReplicaRequest, proto::Chunk>* stream) override;
  grpc::Status ReadLog(grpc::ServerContext* context,
                       Stream<proto::ReadLogRequest, proto::Chunk>* stream) override;
  grpc::Status DeleteFiles(grpc::ServerContext* context, const proto::DeleteFilesRequest* request,
                           proto::EmptyReplicaResponse* response) override;

 private:
  const DataDirectory& directory_;
  ReplicaClient& client_;
  proto::ResultRecord acceptance_;  // Names this host.
};

}  // namespace flockfork
