#include "results/result_service.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <random>

#include "base/random.h"
#include "results/replica_file.h"
#include "results/replica_server.h"
#include "results/result_upload.h"

namespace flockfork {
namespace {

constexpr Duration kHostListTimeout = 1s;
constexpr size_t kMaxCandidateCount = 16;

}  // namespace

struct ResultService::Parts {
  std::vector<proto::HostReference> ListCandidates(
      const std::vector<proto::HostReference>& preferred, CandidateScope scope) const {
    std::vector<proto::HostReference> candidates;
    absl::flat_hash_set<std::string> names = {host_name};
    const auto add_candidate = [&](const proto::HostReference& host, size_t max_count) {
      if (candidates.size() < max_count && !host.name().empty() &&
          names.insert(host.name()).second) {
        candidates.push_back(host);
      }
    };
    for (const auto& host : preferred) add_candidate(host, kMaxCandidateCount / 2);
    if (scope == CandidateScope::kFork) return candidates;

    auto records = hosts.GetLiveHosts(Clock::now() + kHostListTimeout);
    if (!records.ok()) return candidates;
    std::ranges::shuffle(*records, std::minstd_rand(GenerateRandom<uint32_t>()));
    std::ranges::stable_sort(*records, {}, &proto::HostRecord::is_draining);
    for (const auto& record : *records) add_candidate(record.host(), kMaxCandidateCount);
    return candidates;
  }

  std::string host_name;
  const DataDirectory& directory;
  HostDirectory& hosts;
  ReplicaClient client;
  ReplicaServer server{host_name, directory, client};
};

ResultService::ResultService(const proto::HostReference& this_host, const DataDirectory& directory,
                             ChannelPool& channels, HostDirectory& hosts)
    : parts_(new Parts{this_host.name(), directory, hosts,
                       ReplicaClient(this_host, directory, channels, hosts)}) {}

ResultService::~ResultService() = default;

grpc::Service& ResultService::GetRpcService() { return parts_->server; }

ReplicaClient& ResultService::GetReplicaClient() { return parts_->client; }

absl::StatusOr<proto::ResultRecord> ResultService::ReplicateResult(
    const std::string& fork_id, uint32_t clone_id, uint32_t attempt, const ResultReader& read,
    const CandidateSource& get_candidates, const std::stop_token& stop_token) {
  ResultUpload upload(
      MakeResultReference(fork_id, clone_id, {}).key(), parts_->host_name, parts_->directory,
      parts_->client,
      [&](CandidateScope scope) { return parts_->ListCandidates(get_candidates(), scope); },
      stop_token);
  FF_ASSIGN_OR_RETURN(proto::ResultRecord record, upload.UploadResult(read));
  record.set_attempt(attempt);
  return record;
}

absl::StatusOr<proto::ResultRecord> ResultService::ReplaceLostReplicas(
    const std::string& fork_id, uint32_t clone_id, const proto::ResultRecord& result,
    const std::stop_token& stop_token) {
  ResultUpload upload(
      MakeResultReference(fork_id, clone_id, {}).key(), parts_->host_name, parts_->directory,
      parts_->client, [&](CandidateScope scope) { return parts_->ListCandidates({}, scope); },
      stop_token);
  return upload.ReplaceLostReplicas(result);
}

absl::StatusOr<size_t> ResultService::ReadResult(const std::string& fork_id, uint32_t clone_id,
                                                 const proto::ResultRecord& result, uint64_t offset,
                                                 std::span<std::byte> destination) {
  size_t total_bytes = 0;
  ChunkDecoder decoder;
  const auto append = [&](EncodedChunk chunk) -> absl::Status {
    FF_ASSIGN_OR_RETURN(const size_t size_bytes,
                        decoder.DecodeInto(chunk, destination.subspan(total_bytes)));
    total_bytes += size_bytes;
    return absl::OkStatus();
  };
  FF_RETURN_IF_ERROR(parts_->client.ReadResult(MakeResultReference(fork_id, clone_id, result),
                                               offset, destination.size(), append));
  return total_bytes;
}

absl::Status ResultService::CheckDiskSpace() const {
  return parts_->directory.CheckDiskSpace(GetSizeWithChecksums(kChunkBytes));
}

}  // namespace flockfork
