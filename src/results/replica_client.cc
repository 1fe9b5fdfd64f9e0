#include "results/replica_client.h"

#include <deque>
#include <map>

#include "base/sleep.h"
#include "metrics/metrics.h"
#include "results/chunk_message.h"
#include "results/replica_combination.h"
#include "results/replica_file.h"
#include "rpc/timed_stream.h"

namespace flockfork {
namespace {

using Stub = proto::ReplicaServiceV1::Stub;

constexpr Duration kHostLookupTimeout = 5s;
// The longest back-off of a channel.
constexpr Duration kReconnectionDelay = 1s;
// For a host that is the last resort.
constexpr Duration kExtendedResponseTimeout = 5 * kReplicaResponseTimeout;

template <typename Request>
absl::Status ReceiveChunks(TimedStream<Request, proto::Chunk>& stream, const Request& request,
                           Duration response_timeout, const ChunkConsumer& consume) {
  FF_RETURN_IF_ERROR(stream.Write(request, response_timeout));
  proto::Chunk chunk;
  for (Duration timeout = response_timeout;; timeout = kExtendedResponseTimeout) {
    FF_ASSIGN_OR_RETURN(const bool has_chunk, stream.Read(chunk, timeout));
    if (!has_chunk) return absl::OkStatus();
    FF_RETURN_IF_ERROR(consume(ViewChunk(chunk)));
  }
}

bool HasChecksumDigest(const proto::ResultReference& result) {
  return result.record().digest_kind() == proto::ResultRecord::BLOCK_CHECKSUMS;
}

proto::ReadReplicaRequest MakeReadRequest(const proto::ResultReference& result, uint64_t offset,
                                          uint64_t size) {
  const uint64_t result_bytes = result.record().size_bytes();
  proto::ReadReplicaRequest request;
  *request.mutable_result() = result;
  request.set_offset(offset);
  request.set_size(std::min(size, result_bytes - std::min(offset, result_bytes)));
  return request;
}

absl::Status MakeReadError(const proto::CloneKey& key,
                           const std::map<std::string, absl::Status>& errors_by_host) {
  absl::Status status = absl::DataLossError("");
  std::string message = absl::StrFormat("cannot read the result of clone %d of fork %s",
                                        key.clone_id(), key.fork_id());
  for (const auto& [host_name, error] : errors_by_host) {
    if (!absl::IsDataLoss(error)) status = absl::UnavailableError("");
    absl::StrAppend(&message, "; ", host_name, ": ", error.message());
  }
  return {status.code(), message};
}

// Calls whose outcomes are ignored. The destructor waits for all of them.
class ConcurrentCalls {
 public:
  ~ConcurrentCalls() {
    void* tag = nullptr;
    bool succeeded = false;
    for (size_t index = 0; index < calls_.size(); ++index) queue_.Next(&tag, &succeeded);
  }

  template <typename Method, typename Request>
  void StartCall(Stub stub, Method method, const Request& request) {
    Call& call = calls_.emplace_back();
    SetDeadline(call.context, Clock::now() + kReplicaResponseTimeout);
    (stub.*method)(&call.context, request, &queue_)->Finish(&call.response, &call.status, &call);
  }

 private:
  struct Call {
    grpc::ClientContext context;
    proto::EmptyReplicaResponse response;
    grpc::Status status;
  };

  grpc::CompletionQueue queue_;
  std::deque<Call> calls_;
};

}  // namespace

absl::Status CheckResponder(const proto::ResultRecord& response, const std::string& host_name) {
  if (response.replica_hosts().empty()) {
    return absl::UnavailableError(
        "its flockforkd writes replica format 2, and this one format 3; upgrade it");
  }
  if (response.replica_hosts(0) == host_name) return absl::OkStatus();
  return absl::UnavailableError("its address now belongs to " + response.replica_hosts(0));
}

absl::Status ReplicaClient::ReadResult(const proto::ResultReference& result, uint64_t offset,
                                       uint64_t size, const ChunkConsumer& consume,
                                       const std::stop_token& stop_token) {
  absl::Status consumer_status;
  const ChunkConsumer advance = [&](EncodedChunk chunk) -> absl::Status {
    FF_ASSIGN_OR_RETURN(const size_t byte_count, GetDecodedSize(chunk));
    offset += byte_count;
    size -= byte_count;
    return consumer_status = consume(chunk);
  };
  absl::Status status = ReadRange(MakeReadRequest(result, offset, size), advance, stop_token);
  if (!absl::IsDataLoss(status) || !consumer_status.ok()) return status;
  // Both replicas are damaged, so one of their hosts first combines them.
  const auto restore_replica = [&](const std::string& host_name) {
    const auto host = hosts_.FindLiveHost(host_name, Clock::now() + kHostLookupTimeout);
    return host.ok() ? CopyReplica(*host, result, stop_token) : host.status();
  };
  for (const std::string& host_name : result.record().replica_hosts()) {
    const absl::Status restoration = restore_replica(host_name);
    if (restoration.ok())
      return ReadRange(MakeReadRequest(result, offset, size), advance, stop_token);
    if (absl::IsDataLoss(restoration)) break;
  }
  return status;
}

// `consume` also receives the empty chunks that show progress.
absl::Status ReplicaClient::ReadRange(proto::ReadReplicaRequest request,
                                      const ChunkConsumer& consume,
                                      const std::stop_token& stop_token) {
  const proto::ResultReference& result = request.result();
  const proto::ResultRecord& record = result.record();
  if (record.replica_hosts().empty()) {
    return absl::NotFoundError(absl::StrFormat("the result of clone %d of fork %s has been freed",
                                               result.key().clone_id(), result.key().fork_id()));
  }
  if (request.size() == 0) return absl::OkStatus();

  absl::Status consumer_status;
  const ChunkConsumer advance = [&](EncodedChunk chunk) -> absl::Status {
    FF_ASSIGN_OR_RETURN(const size_t byte_count, GetDecodedSize(chunk));
    if (byte_count > request.size()) return absl::DataLossError("the host sent too many bytes");
    request.set_offset(request.offset() + byte_count);
    request.set_size(request.size() - byte_count);
    return consumer_status = consume(chunk);
  };

  std::vector<std::string> sources(record.replica_hosts().begin(), record.replica_hosts().end());
  const auto active_read = balancer_->StartRead(sources);
  std::stable_partition(sources.begin(), sources.end(),
                        [&](const auto& name) { return name == this_host_.name(); });
  std::map<std::string, absl::Status> errors;
  // Gives up after two rounds over the replicas without progress.
  for (size_t try_count = 0, failure_count = 0; failure_count < 2 * sources.size(); ++try_count) {
    const std::string& source = sources[try_count % sources.size()];
    if (failure_count == sources.size() && !absl::IsDataLoss(MakeReadError(result.key(), errors))) {
      SleepUnlessStopped(kReconnectionDelay, stop_token);
    }
    const uint64_t start_offset = request.offset();
    const bool is_last_resort = failure_count >= sources.size();
    errors[source] = ReadReplica(source, request, is_last_resort, advance, stop_token);
    FF_RETURN_IF_ERROR(consumer_status);
    if (request.has_max_file_bytes() && absl::IsResourceExhausted(errors[source]))
      return errors[source];
    if (request.size() == 0) return absl::OkStatus();
    failure_count = request.offset() == start_offset ? failure_count + 1 : 0;
  }
  return MakeReadError(result.key(), errors);
}

absl::Status ReplicaClient::ReadReplica(const std::string& host_name,
                                        const proto::ReadReplicaRequest& request,
                                        bool is_last_resort, const ChunkConsumer& consume,
                                        const std::stop_token& stop_token) {
  if (host_name == this_host_.name()) {
    const auto read = request.selects_file_bytes() ? ReadReplicaFileBytes : ReadReplicaFile;
    return read(directory_, request.result(), request.offset(), request.size(), consume);
  }
  const auto read_from = [&](const Stub& stub, Duration response_timeout) {
    TimedStream stream(stub, &Stub::PrepareAsyncReadReplica, stop_token);
    return ReceiveChunks(stream, request, response_timeout, consume);
  };
  const absl::StatusOr<Stub> stub = FindStub(host_name);
  if (stub.ok()) {
    return read_from(*stub, is_last_resort ? kExtendedResponseTimeout : kReplicaResponseTimeout);
  }
  if (!is_last_resort) return stub.status();
  // An overloaded etcd lets the leases of healthy hosts expire.
  const auto host = hosts_.FindKnownHost(host_name, Clock::now() + kHostLookupTimeout);
  if (host.ok() && read_from(MakeStub(*host), kReplicaResponseTimeout).ok())
    return absl::OkStatus();
  return stub.status();
}

absl::Status ReplicaClient::RestoreLocalReplica(const proto::ResultReference& result,
                                                const std::function<absl::Status()>& on_progress,
                                                const std::stop_token& stop_token) {
  proto::ReadReplicaRequest request = MakeReadRequest(result, 0, UINT64_MAX);
  request.set_max_file_bytes(directory_.GetAvailableBytes());
  absl::Status status = WriteLocalReplica(result, on_progress, [&](const ChunkConsumer& append) {
    return ReadRange(request, append, stop_token);
  });
  if (!absl::IsDataLoss(status)) return status;
  std::vector<FileBytesReader> files;
  for (const std::string& host_name : result.record().replica_hosts()) {
    files.emplace_back(
        std::bind_front(&ReplicaClient::ReadFileBytes, this, host_name, result, stop_token));
  }
  const absl::Status combination = WriteLocalReplica(
      result, on_progress, std::bind_front(CombineReplicaFiles, result.record(), files));
  return absl::IsDataLoss(combination) ? status : combination;
}

absl::StatusOr<std::string> ReplicaClient::ReadFileBytes(const std::string& host_name,
                                                         const proto::ResultReference& result,
                                                         const std::stop_token& stop_token,
                                                         uint64_t offset, uint64_t size) {
  proto::ReadReplicaRequest request;
  *request.mutable_result() = result;
  request.set_offset(offset);
  request.set_size(size);
  request.set_selects_file_bytes(true);
  std::string bytes;
  const auto append = [&](EncodedChunk chunk) {
    bytes.append(reinterpret_cast<const char*>(chunk.data.data()), chunk.data.size());
    return absl::OkStatus();
  };
  const absl::Status status =
      ReadReplica(host_name, request, /*is_last_resort=*/true, append, stop_token);
  // A daemon of an earlier release takes the range for one of the result.
  if (!absl::IsDataLoss(status) && !absl::IsOutOfRange(status)) FF_RETURN_IF_ERROR(status);
  return bytes;
}

absl::Status ReplicaClient::WriteLocalReplica(
    const proto::ResultReference& result, const std::function<absl::Status()>& on_progress,
    const std::function<absl::Status(const ChunkConsumer&)>& read_chunks) {
  FF_ASSIGN_OR_RETURN(
      auto writer, ReplicaWriter::Create(directory_, result.key(), result.record().digest_kind()));
  // A read from offset 0 yields whole chunks, also across a change of replica.
  const auto append = [&](EncodedChunk chunk) {
    if (!chunk.data.empty()) FF_RETURN_IF_ERROR(writer.AppendChunk(chunk));
    return on_progress();
  };
  FF_RETURN_IF_ERROR(read_chunks(append));
  if (writer.ComputeDigest() != result.record().digest()) {
    return absl::DataLossError("the copy of the result has the wrong digest");
  }
  FF_RETURN_IF_ERROR(writer.CommitReplica().status());
  GetMetrics().restored_replicas.Increment();
  return absl::OkStatus();
}

absl::Status ReplicaClient::CopyReplica(const proto::HostReference& target,
                                        const proto::ResultReference& result,
                                        const std::stop_token& stop_token) {
  TimedStream stream(MakeStub(target), &Stub::PrepareAsyncCopyReplica, stop_token);
  FF_RETURN_IF_ERROR(stream.Write(result, kReplicaResponseTimeout));
  proto::ResultRecord progress;
  FF_RETURN_IF_ERROR(stream.Read(progress, kReplicaResponseTimeout).status());
  // During an upgrade, a daemon before 0.5 can take a result of its own format.
  if (!progress.replica_hosts().empty() || !HasChecksumDigest(result)) {
    FF_RETURN_IF_ERROR(CheckResponder(progress, target.name()));
  }
  while (true) {
    FF_ASSIGN_OR_RETURN(const bool is_running, stream.Read(progress, kReplicaProgressTimeout));
    if (!is_running) return absl::OkStatus();
  }
}

absl::Status ReplicaClient::ReadLog(const std::string& host_name,
                                    const proto::ReadLogRequest& request,
                                    const ByteConsumer& consume) {
  FF_ASSIGN_OR_RETURN(Stub stub, FindStub(host_name));
  TimedStream stream(stub, &Stub::PrepareAsyncReadLog);
  return ReceiveChunks(stream, request, kExtendedResponseTimeout,
                       CreateDecodingConsumer([&](std::span<const std::byte> bytes) {
                         return bytes.empty() ? absl::OkStatus() : consume(bytes);
                       }));
}

void ReplicaClient::DeleteFiles(const std::set<std::string>& host_names,
                                const proto::DeleteFilesRequest& request) const {
  ConcurrentCalls calls;
  for (const std::string& host_name : host_names) {
    if (auto stub = FindStub(host_name); stub.ok()) {
      calls.StartCall(*stub, &Stub::AsyncDeleteFiles, request);
    }
  }
}

absl::Status ReplicaClient::VerifyReplica(const std::string& host_name,
                                          const proto::ResultReference& result,
                                          proto::VerifyReplicaRequest::Mode mode,
                                          const std::stop_token& stop_token) const {
  const auto host = hosts_.FindKnownHost(host_name, Clock::now() + kHostLookupTimeout);
  if (absl::IsNotFound(host.status())) return absl::DataLossError(host.status().message());
  FF_RETURN_IF_ERROR(host.status());
  const auto check_stop = [&](EncodedChunk) {
    return stop_token.stop_requested() ? absl::CancelledError("stopping") : absl::OkStatus();
  };
  if (host->incarnation() == this_host_.incarnation()) {
    return VerifyReplicaFile(directory_, result, mode, check_stop);
  }
  proto::VerifyReplicaRequest request;
  *request.mutable_result() = result;
  request.set_host_name(host_name);
  request.set_mode(mode);
  TimedStream stream(MakeStub(*host), &Stub::PrepareAsyncVerifyReplica, stop_token);
  return ReceiveChunks(stream, request, kReplicaResponseTimeout, check_stop);
}

absl::StatusOr<Stub> ReplicaClient::FindStub(const std::string& host_name) const {
  FF_ASSIGN_OR_RETURN(const proto::HostReference host,
                      hosts_.FindLiveHost(host_name, Clock::now() + kHostLookupTimeout));
  return MakeStub(host);
}

}  // namespace flockfork
