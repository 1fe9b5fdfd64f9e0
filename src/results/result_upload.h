#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "results/replica_client.h"
#include "results/result_service.h"

namespace flockfork {

// The pool's hosts are a last resort, because listing them starts a watch on all their keys.
enum class CandidateScope { kFork, kPool };
using HostSource = std::function<std::vector<proto::HostReference>(CandidateScope)>;

// One call of ResultService::ReplicateResult.
//
// The input can be read only once, so it streams to two hosts at the same time. If one of them
// fails, the stream continues to the other, and any other host then copies from that one.
class ResultUpload {
 public:
  // `get_candidates` excludes this host.
  ResultUpload(proto::CloneKey key, std::string host_name, const DataDirectory& directory,
               ReplicaClient& client, HostSource get_candidates, std::stop_token stop_token);
  ~ResultUpload();

  // Returns the size, the digest and the replica hosts.
  absl::StatusOr<proto::ResultRecord> UploadResult(const ResultReader& read);
  // See ResultService::ReplaceLostReplicas.
  absl::StatusOr<proto::ResultRecord> ReplaceLostReplicas(proto::ResultRecord record);

  class Destination;

 private:
  absl::Status StreamInput(const ResultReader& read);
  // Retries while no host accepts the result and one of them may recover.
  void OpenDestinations();
  void OpenLocalDestination();
  void OpenRemoteDestinations(CandidateScope scope);
  // Applies `step` to each destination and drops those that fail. Fails if none remains.
  absl::Status ApplyToDestinations(const std::function<absl::Status(Destination&)>& step,
                                   size_t thread_count = 1);
  absl::Status CommitDestinations();
  absl::Status AddMissingReplica();
  void RecordFailure(const std::string& host_name, const absl::Status& status);

  proto::ResultReference result_;
  std::string host_name_;
  const DataDirectory& directory_;
  ReplicaClient& client_;
  HostSource get_candidates_;
  std::stop_token stop_token_;
  std::vector<std::unique_ptr<Destination>> destinations_;
  std::set<std::string> tried_host_names_;
  std::string last_failed_host_;
  bool has_transient_failure_ = false;  // In the current round over the hosts.
  absl::Status last_failure_ = absl::UnavailableError("no other host is up");
};

}  // namespace flockfork
