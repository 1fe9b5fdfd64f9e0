#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "proto/results.grpc.pb.h"
#include "results/chunk_codec.h"
#include "results/data_directory.h"
#include "results/read_balancer.h"
#include "rpc/channel_pool.h"
#include "store/host_directory.h"

namespace flockfork {

inline constexpr int kReplicaCount = 2;

// A host that does not answer a request within this time is passed over for another one.
inline constexpr Duration kReplicaResponseTimeout = 2s;
// For each step of a transfer under way, fsync included. The channel's keepalive detects a dead or
// paused host sooner; this covers a hung disk.
inline constexpr Duration kReplicaProgressTimeout = 60s;

// An address can outlive its host's name. Returns Unavailable unless `response`, the first of
// WriteReplica or CopyReplica, comes from `host_name`.
absl::Status CheckResponder(const proto::ResultRecord& response, const std::string& host_name);

// Operations on the replicas and logs of any host, this one included. Thread-safe.
class ReplicaClient {
 public:
  ReplicaClient(proto::HostReference this_host, const DataDirectory& directory,
                ChannelPool& channels, HostDirectory& hosts,
                std::shared_ptr<ReadBalancer> balancer = std::make_shared<ReadBalancer>())
      : this_host_(std::move(this_host)),
        directory_(directory),
        channels_(channels),
        hosts_(hosts),
        balancer_(std::move(balancer)) {}

  // Passes up to `size` verified bytes from `offset` on to `consume`, and moves to the other
  // replica if one fails. Errors are those of ResultService::ReadResult, and of `consume`
  // unchanged. An empty chunk shows progress in the verification of a replica of an old format.
  absl::Status ReadResult(const proto::ResultReference& result, uint64_t offset, uint64_t size,
                          const ChunkConsumer& consume, const std::stop_token& stop_token = {});

  // Writes this host's replica from those that `result` lists, and calls `on_progress` after each
  // chunk. An existing replica is replaced, and its intact blocks are used.
  absl::Status RestoreLocalReplica(const proto::ResultReference& result,
                                   const std::function<absl::Status()>& on_progress,
                                   const std::stop_token& stop_token = {});

  // Makes `target` run RestoreLocalReplica, and waits for it.
  absl::Status CopyReplica(const proto::HostReference& target, const proto::ResultReference& result,
                           const std::stop_token& stop_token);

  // Succeeds if the daemon that etcd now lists as `host_name` has that name and holds `result`. Two
  // names therefore prove two data directories. Returns DataLoss if it certainly does not.
  absl::Status VerifyReplica(const std::string& host_name, const proto::ResultReference& result,
                             proto::VerifyReplicaRequest::Mode mode,
                             const std::stop_token& stop_token) const;

  // Passes the log from request.offset() to its current end to `consume`.
  absl::Status ReadLog(const std::string& host_name, const proto::ReadLogRequest& request,
                       const ByteConsumer& consume);

  // Best effort: a host that misses the request deletes the files in its next disk audit.
  void DeleteFiles(const std::set<std::string>& host_names,
                   const proto::DeleteFilesRequest& request) const;

  proto::ReplicaServiceV1::Stub MakeStub(const proto::HostReference& host) const {
    return {channels_.GetChannel(host)};
  }

  const std::string& GetHostName() const { return this_host_.name(); }
  HostDirectory& GetHosts() const { return hosts_; }

 private:
  // `read_chunks` passes all chunks of `result` to its argument.
  absl::Status WriteLocalReplica(
      const proto::ResultReference& result, const std::function<absl::Status()>& on_progress,
      const std::function<absl::Status(const ChunkConsumer&)>& read_chunks);
  // A FileBytesReader for the replica on `host_name`.
  absl::StatusOr<std::string> ReadFileBytes(const std::string& host_name,
                                            const proto::ResultReference& result,
                                            const std::stop_token& stop_token, uint64_t offset,
                                            uint64_t size);
  absl::Status ReadRange(proto::ReadReplicaRequest request, const ChunkConsumer& consume,
                         const std::stop_token& stop_token);
  absl::StatusOr<proto::ReplicaServiceV1::Stub> FindStub(const std::string& host_name) const;
  absl::Status ReadReplica(const std::string& host_name, const proto::ReadReplicaRequest& request,
                           bool is_last_resort, const ChunkConsumer& consume,
                           const std::stop_token& stop_token);

  proto::HostReference this_host_;
  const DataDirectory& directory_;
  ChannelPool& channels_;
  HostDirectory& hosts_;
  std::shared_ptr<ReadBalancer> balancer_;
};

}  // namespace flockfork
