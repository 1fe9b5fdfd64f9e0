#include "results/result_upload.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <system_error>

#include "base/parallel.h"
#include "base/sleep.h"
#include "results/chunk_message.h"
#include "results/chunk_pipeline.h"
#include "results/replica_file.h"
#include "rpc/timed_stream.h"
#include "store/image_catalog.h"

namespace flockfork {

// A replica that is being written. Discarded after any error.
class ResultUpload::Destination {
 public:
  explicit Destination(std::string host_name) : host_name_(std::move(host_name)) {}
  virtual ~Destination() = default;

  const std::string& GetHostName() const { return host_name_; }
  virtual absl::Status AppendChunk(const HashedChunk& chunk) = 0;
  // Two steps, so that both hosts fsync at the same time.
  virtual absl::Status StartCommit() = 0;
  virtual absl::StatusOr<proto::ResultRecord> FinishCommit() = 0;

 private:
  std::string host_name_;
};

namespace {

// With one destination open, further tries delay the stream for little gain.
constexpr int kMaxOpenFailures = 3;
constexpr Duration kRetryDelay = 500ms;

class LocalDestination : public ResultUpload::Destination {
 public:
  LocalDestination(std::string host_name, ReplicaWriter writer)
      : Destination(std::move(host_name)), writer_(std::move(writer)) {}

  absl::Status AppendChunk(const HashedChunk& chunk) override {
    return writer_.AppendHashedChunk(chunk);
  }
  absl::Status StartCommit() override { return absl::OkStatus(); }
  absl::StatusOr<proto::ResultRecord> FinishCommit() override { return writer_.CommitReplica(); }

 private:
  ReplicaWriter writer_;
};

class RemoteDestination : public ResultUpload::Destination {
 public:
  RemoteDestination(const proto::HostReference& host, ReplicaClient& client,
                    const std::stop_token& stop_token)
      : Destination(host.name()),
        stream_(client.MakeStub(host), &proto::ReplicaServiceV1::Stub::PrepareAsyncWriteReplica,
                stop_token) {}

  absl::Status Open(const proto::CloneKey& key) {
    proto::WriteReplicaRequest request;
    *request.mutable_key() = key;
    request.set_digest_kind(proto::ResultRecord::CHUNK_HASHES);
    FF_RETURN_IF_ERROR(stream_.Write(request, kReplicaResponseTimeout));
    FF_ASSIGN_OR_RETURN(const proto::ResultRecord response, ReadResponse(kReplicaResponseTimeout));
    return CheckResponder(response, GetHostName());
  }

  absl::Status AppendChunk(const HashedChunk& chunk) override {
    CopyChunk(chunk.encoded, *request_.mutable_chunk());
    return stream_.Write(request_, kReplicaProgressTimeout);
  }

  absl::Status StartCommit() override { return stream_.Write({}, kReplicaProgressTimeout); }

  absl::StatusOr<proto::ResultRecord> FinishCommit() override {
    return ReadResponse(kReplicaProgressTimeout);
  }

 private:
  absl::StatusOr<proto::ResultRecord> ReadResponse(Duration timeout) {
    proto::ResultRecord response;
    FF_ASSIGN_OR_RETURN(const bool has_response, stream_.Read(response, timeout));
    if (!has_response) return absl::InternalError("WriteReplica ended without a response");
    return response;
  }

  TimedStream<proto::WriteReplicaRequest, proto::ResultRecord> stream_;
  proto::WriteReplicaRequest request_;
};

// A result cannot be made again, but a user who stores an image waits for the answer.
Duration GetRefusalTimeout(const proto::CloneKey& key) {
  return IsImageId(key.fork_id()) ? 2s : 60s;
}

std::string GetContentName(const proto::CloneKey& key) {
  return IsImageId(key.fork_id()) ? "image" : "result";
}

// A partition or a lack of descriptors ends by itself, but a full disk or a lost source does not.
bool IsTransient(const absl::Status& status) {
  return absl::IsUnavailable(status) ||
         absl::StrContains(status.message(), std::generic_category().message(EMFILE));
}

// Returns less than the whole buffer only at the end of the input.
absl::StatusOr<std::span<const std::byte>> FillBuffer(const ResultReader& read,
                                                      std::span<std::byte> buffer) {
  size_t total_bytes = 0;
  while (total_bytes < buffer.size()) {
    FF_ASSIGN_OR_RETURN(const size_t read_bytes, read(buffer.subspan(total_bytes)));
    if (read_bytes == 0) break;
    total_bytes += read_bytes;
  }
  return buffer.first(total_bytes);
}

}  // namespace

ResultUpload::ResultUpload(proto::CloneKey key, std::string host_name,
                           const DataDirectory& directory, ReplicaClient& client,
                           HostSource get_candidates, std::stop_token stop_token)
    : host_name_(std::move(host_name)),
      directory_(directory),
      client_(client),
      get_candidates_(std::move(get_candidates)),
      stop_token_(std::move(stop_token)) {
  *result_.mutable_key() = std::move(key);
}

ResultUpload::~ResultUpload() = default;

absl::StatusOr<proto::ResultRecord> ResultUpload::UploadResult(const ResultReader& read) {
  FF_RETURN_IF_ERROR(StreamInput(read));
  FF_RETURN_IF_ERROR(CommitDestinations());
  FF_RETURN_IF_ERROR(AddMissingReplica());
  return result_.record();
}

absl::StatusOr<proto::ResultRecord> ResultUpload::ReplaceLostReplicas(proto::ResultRecord record) {
  *result_.mutable_record() = record;
  record.clear_replica_hosts();
  bool may_exist = false;
  for (const std::string& host_name : result_.record().replica_hosts()) {
    const absl::Status status = client_.VerifyReplica(
        host_name, result_, proto::VerifyReplicaRequest::CHECK_HEADER, stop_token_);
    may_exist = may_exist || !absl::IsDataLoss(status);
    if (status.ok()) {
      record.add_replica_hosts(host_name);
    } else {
      RecordFailure(host_name, status);
    }
  }
  if (record.replica_hosts().empty()) {
    return absl::Status(may_exist ? absl::StatusCode::kUnavailable : absl::StatusCode::kDataLoss,
                        absl::StrCat("no host has the stored result: ", last_failure_.message()));
  }
  *result_.mutable_record() = std::move(record);
  FF_RETURN_IF_ERROR(AddMissingReplica());
  return result_.record();
}

absl::Status ResultUpload::StreamInput(const ResultReader& read) {
  ChunkPipeline pipeline([this](const HashedChunk& chunk) {
    // The disk and the link each take about as long as the parallel stages before them.
    return ApplyToDestinations(
        [&](Destination& destination) { return destination.AppendChunk(chunk); },
        /*thread_count=*/chunk.bytes.size() == kChunkBytes ? kReplicaCount : 1);
  });
  for (bool is_first_chunk = true;; is_first_chunk = false) {
    FF_ASSIGN_OR_RETURN(const auto bytes, FillBuffer(read, pipeline.GetBuffer()));
    // Hosts are chosen late, because the first chunk can take as long as the clone runs.
    if (is_first_chunk) OpenDestinations();
    FF_RETURN_IF_ERROR(pipeline.SubmitBuffer(bytes.size()));
    if (bytes.size() < kChunkBytes) return pipeline.FlushChunks();
  }
}

void ResultUpload::OpenDestinations() {
  const TimePoint deadline = Clock::now() + GetRefusalTimeout(result_.key());
  do {
    tried_host_names_.clear();
    has_transient_failure_ = false;
    OpenLocalDestination();
    OpenRemoteDestinations(CandidateScope::kFork);
    if (destinations_.size() < kReplicaCount) OpenRemoteDestinations(CandidateScope::kPool);
  } while (destinations_.empty() && has_transient_failure_ && Clock::now() < deadline &&
           SleepUnlessStopped(kRetryDelay, stop_token_));
}

void ResultUpload::OpenLocalDestination() {
  if (auto writer =
          ReplicaWriter::Create(directory_, result_.key(), proto::ResultRecord::CHUNK_HASHES);
      writer.ok()) {
    destinations_.push_back(std::make_unique<LocalDestination>(host_name_, *std::move(writer)));
  } else {
    RecordFailure(host_name_, writer.status());
  }
}

void ResultUpload::OpenRemoteDestinations(CandidateScope scope) {
  int failure_count = 0;
  for (const proto::HostReference& host : get_candidates_(scope)) {
    if (!tried_host_names_.insert(host.name()).second) continue;
    auto destination = std::make_unique<RemoteDestination>(host, client_, stop_token_);
    if (const absl::Status status = destination->Open(result_.key()); status.ok()) {
      destinations_.push_back(std::move(destination));
    } else {
      RecordFailure(host.name(), status);
      ++failure_count;
    }
    if (destinations_.size() == kReplicaCount || stop_token_.stop_requested()) return;
    if (failure_count >= kMaxOpenFailures && !destinations_.empty()) return;
  }
}

absl::Status ResultUpload::ApplyToDestinations(
    const std::function<absl::Status(Destination&)>& step, size_t thread_count) {
  std::vector<absl::Status> statuses(destinations_.size());
  RunInParallel(statuses.size(), thread_count,
                [&](size_t index) { statuses[index] = step(*destinations_[index]); });
  for (size_t index = 0; index < statuses.size(); ++index) {
    if (statuses[index].ok()) continue;
    RecordFailure(destinations_[index]->GetHostName(), statuses[index]);
    destinations_[index].reset();
  }
  std::erase(destinations_, nullptr);
  if (stop_token_.stop_requested()) return absl::CancelledError("the commit was canceled");
  if (!destinations_.empty()) return absl::OkStatus();
  return AddContext(last_failure_, "no host can store the " + GetContentName(result_.key()));
}

absl::Status ResultUpload::CommitDestinations() {
  FF_RETURN_IF_ERROR(ApplyToDestinations(&Destination::StartCommit));
  proto::ResultRecord& record = *result_.mutable_record();
  return ApplyToDestinations([&](Destination& destination) {
    FF_ASSIGN_OR_RETURN(const proto::ResultRecord replica, destination.FinishCommit());
    if (record.replica_hosts().empty()) record = replica;
    if (replica.digest() != record.digest()) return absl::DataLossError("the digests differ");
    record.add_replica_hosts(destination.GetHostName());
    return absl::OkStatus();
  });
}

absl::Status ResultUpload::AddMissingReplica() {
  if (result_.record().replica_hosts_size() == kReplicaCount) return absl::OkStatus();
  const std::string source_name = result_.record().replica_hosts(0);
  const TimePoint refusal_deadline = Clock::now() + GetRefusalTimeout(result_.key());
  do {
    std::vector<proto::HostReference> hosts = get_candidates_(CandidateScope::kPool);
    has_transient_failure_ = hosts.empty();
    hosts.emplace_back().set_name(host_name_);
    std::erase_if(hosts, [&](const auto& host) { return host.name() == source_name; });
    std::stable_partition(hosts.begin(), hosts.end(),
                          [&](const auto& host) { return host.name() != last_failed_host_; });
    for (const proto::HostReference& host : hosts) {
      const absl::Status status =
          host.name() == host_name_
              ? client_.RestoreLocalReplica(result_, absl::OkStatus, stop_token_)
              : client_.CopyReplica(host, result_, stop_token_);
      if (status.ok()) {
        result_.mutable_record()->add_replica_hosts(host.name());
        return status;
      }
      if (stop_token_.stop_requested()) break;
      RecordFailure(host.name(), status);
    }
    if (!(has_transient_failure_ && source_name == host_name_) &&
        Clock::now() >= refusal_deadline) {
      return AddContext(last_failure_,
                        "no second host can store the " + GetContentName(result_.key()));
    }
  } while (SleepUnlessStopped(kRetryDelay, stop_token_));
  return absl::CancelledError("the commit was canceled");
}

void ResultUpload::RecordFailure(const std::string& host_name, const absl::Status& status) {
  last_failed_host_ = host_name;
  has_transient_failure_ = has_transient_failure_ || IsTransient(status);
  last_failure_ = AddContext(status, host_name);
  spdlog::info("fork_id={} clone_id={} cannot store a replica on {}", result_.key().fork_id(),
               result_.key().clone_id(), std::string(last_failure_.message()));
}

}  // namespace flockfork
