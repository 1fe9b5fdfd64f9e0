#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "proto/records.pb.h"
#include "results/data_directory.h"
#include "rpc/channel_pool.h"
#include "store/host_directory.h"

namespace flockfork {

class ReplicaClient;

// Fills the start of its argument and returns the number of bytes; 0 ends the result.
using ResultReader = std::function<absl::StatusOr<size_t>(std::span<std::byte>)>;
// Returns hosts for replicas in order of preference. May include this host.
using CandidateSource = std::function<std::vector<proto::HostReference>()>;

// Stores results on two hosts and reads them from either. Memory use does not depend on the size
// of a result. The caller records a stored result in the ledger. Thread-safe.
class ResultService {
 public:
  ResultService(const proto::HostReference& this_host, const DataDirectory& directory,
                ChannelPool& channels, HostDirectory& hosts);
  ~ResultService();

  // Serves this host's replicas and logs. Pass it to ChannelPool::StartServer.
  grpc::Service& GetRpcService();
  ReplicaClient& GetReplicaClient();

  // Returns once the bytes of `read` are fsynced on two hosts: this one, unless its disk fails, and
  // the first that work among `get_candidates`, then among the pool's other hosts, draining ones
  // last. While one replica exists it retries until `stop_token` is triggered, or for 60 s if every
  // host refuses. Errors of `read` are returned unchanged.
  absl::StatusOr<proto::ResultRecord> ReplicateResult(const std::string& fork_id, uint32_t clone_id,
                                                      uint32_t attempt, const ResultReader& read,
                                                      const CandidateSource& get_candidates,
                                                      const std::stop_token& stop_token);

  // For a `result` of ReplicateResult that is not in the ledger yet, and that nothing else repairs.
  // Returns it with two hosts that hold it now, Unavailable if neither of its hosts answers, or
  // DataLoss if both have lost it.
  absl::StatusOr<proto::ResultRecord> ReplaceLostReplicas(const std::string& fork_id,
                                                          uint32_t clone_id,
                                                          const proto::ResultRecord& result,
                                                          const std::stop_token& stop_token);

  // Reads like pread(2), but is short only at the end of the result. Verifies checksums and falls
  // back to the other replica. Returns Unavailable if no replica is reachable, DataLoss if all are
  // missing or corrupt, and NotFound if the result was freed. `result` should be fresh from the
  // ledger, because repairs move replicas.
  absl::StatusOr<size_t> ReadResult(const std::string& fork_id, uint32_t clone_id,
                                    const proto::ResultRecord& result, uint64_t offset,
                                    std::span<std::byte> destination);

  // Returns ResourceExhausted if this host has no room to begin a replica.
  absl::Status CheckDiskSpace() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace flockfork
