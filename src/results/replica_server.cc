#include "results/replica_server.h"

#include <algorithm>

#include "base/file_io.h"
#include "results/chunk_message.h"
#include "results/chunk_pipeline.h"
#include "results/clone_log.h"
#include "results/replica_file.h"
#include "rpc/status.h"

namespace flockfork {
namespace {

template <typename Request, typename Response>
using Stream = ReplicaServer::Stream<Request, Response>;

template <typename Request, typename Response>
absl::Status ReceiveRequest(Stream<Request, Response>& stream, Request& request) {
  return stream.Read(&request) ? absl::OkStatus() : absl::CancelledError("the client is gone");
}

template <typename Request, typename Response>
absl::Status SendResponse(Stream<Request, Response>& stream, const Response& response = {}) {
  return stream.Write(response) ? absl::OkStatus() : absl::CancelledError("the client is gone");
}

template <typename Request>
ChunkConsumer CreateChunkSender(Stream<Request, proto::Chunk>& stream) {
  return [&stream, message = proto::Chunk()](EncodedChunk chunk) mutable {
    CopyChunk(chunk, message);
    return SendResponse(stream, message);
  };
}

absl::Status ReceiveReplica(const DataDirectory& directory, const proto::ResultRecord& acceptance,
                            Stream<proto::WriteReplicaRequest, proto::ResultRecord>& stream) {
  proto::WriteReplicaRequest request;
  FF_RETURN_IF_ERROR(ReceiveRequest(stream, request));
  FF_ASSIGN_OR_RETURN(auto writer,
                      ReplicaWriter::Create(directory, request.key(), request.digest_kind()));
  FF_RETURN_IF_ERROR(SendResponse(stream, acceptance));
  ChunkPipeline pipeline([&](const HashedChunk& chunk) { return writer.AppendHashedChunk(chunk); });
  // The receipt of a chunk takes about as long as its write, so the two overlap.
  proto::Chunk chunk;
  std::future<absl::Status> submission;
  for (bool is_first_chunk = true;; is_first_chunk = false) {
    FF_RETURN_IF_ERROR(ReceiveRequest(stream, request));
    if (submission.valid()) FF_RETURN_IF_ERROR(submission.get());
    if (!request.has_chunk()) break;
    chunk.Swap(request.mutable_chunk());
    submission = std::async(is_first_chunk ? std::launch::deferred : std::launch::async,
                            [&] { return pipeline.SubmitEncodedChunk(ViewChunk(chunk)); });
  }
  FF_RETURN_IF_ERROR(pipeline.FlushChunks());
  FF_ASSIGN_OR_RETURN(const proto::ResultRecord record, writer.CommitReplica());
  return SendResponse(stream, record);
}

absl::Status FetchReplica(ReplicaClient& client, const proto::ResultRecord& acceptance,
                          Stream<proto::ResultReference, proto::ResultRecord>& stream) {
  proto::ResultReference result;
  FF_RETURN_IF_ERROR(ReceiveRequest(stream, result));
  FF_RETURN_IF_ERROR(SendResponse(stream, acceptance));
  return client.RestoreLocalReplica(result, [&] { return SendResponse(stream); });
}

absl::Status CheckFileSize(const DataDirectory& directory,
                           const proto::ReadReplicaRequest& request) {
  const proto::ResultReference& result = request.result();
  FF_RETURN_IF_ERROR(ReadReplicaFile(directory, result, 0, 0, {}));
  FF_ASSIGN_OR_RETURN(const UniqueFd file, OpenReplicaFile(directory, result));
  const off_t file_bytes = lseek(file.Get(), 0, SEEK_END);
  if (std::cmp_less_equal(file_bytes, request.max_file_bytes())) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "No space left on device: a replica of %d MiB would leave less than min_free_disk_mib",
      file_bytes >> 20));
}

absl::Status SendReplica(const DataDirectory& directory,
                         Stream<proto::ReadReplicaRequest, proto::Chunk>& stream) {
  proto::ReadReplicaRequest request;
  FF_RETURN_IF_ERROR(ReceiveRequest(stream, request));
  // An empty chunk shows that this host is alive, however slow its disk or link.
  FF_RETURN_IF_ERROR(SendResponse(stream));
  if (request.has_max_file_bytes()) FF_RETURN_IF_ERROR(CheckFileSize(directory, request));
  const auto read = request.selects_file_bytes() ? ReadReplicaFileBytes : ReadReplicaFile;
  return read(directory, request.result(), request.offset(), request.size(),
              CreateChunkSender(stream));
}

absl::Status ServeVerification(const DataDirectory& directory,
                               const proto::ResultRecord& acceptance,
                               Stream<proto::VerifyReplicaRequest, proto::Chunk>& stream) {
  proto::VerifyReplicaRequest request;
  FF_RETURN_IF_ERROR(ReceiveRequest(stream, request));
  if (const absl::Status status = CheckResponder(acceptance, request.host_name()); !status.ok()) {
    return absl::DataLossError(status.message());
  }
  FF_RETURN_IF_ERROR(SendResponse(stream));
  return VerifyReplicaFile(directory, request.result(), request.mode(), CreateChunkSender(stream));
}

absl::Status SendLog(const DataDirectory& directory,
                     Stream<proto::ReadLogRequest, proto::Chunk>& stream) {
  proto::ReadLogRequest request;
  FF_RETURN_IF_ERROR(ReceiveRequest(stream, request));
  const auto get_name = request.selects_files() ? GetArchiveFileName : GetLogFileName;
  FF_ASSIGN_OR_RETURN(const UniqueFd log,
                      directory.OpenFile(request.key().fork_id(),
                                         get_name(request.key().clone_id(), request.attempt())));
  const ChunkConsumer send = CreateChunkSender(stream);
  ChunkEncoder encoder;
  ChunkBuffer buffer;
  // A clone that keeps writing must not prolong the call.
  const off_t end = lseek(log.Get(), 0, SEEK_END);
  for (uint64_t offset = request.offset(); std::cmp_less(offset, end); offset += kChunkBytes) {
    FF_ASSIGN_OR_RETURN(const size_t size, ReadFullyAt(log.Get(), offset, buffer.GetBytes()));
    FF_RETURN_IF_ERROR(send(encoder.Encode(buffer.GetBytes().first(size))));
  }
  return absl::OkStatus();
}

absl::Status DeleteForkFiles(const DataDirectory& directory,
                             const proto::DeleteFilesRequest& request) {
  for (const DataDirectory::Entry& file : directory.ListFiles(request.fork_id())) {
    const std::optional<uint32_t> clone_id = ParseReplicaFileName(file.name);
    if (clone_id ? IsReplicaObsolete(request.tombstone(), *clone_id, file) ||
                       std::ranges::count(request.result_clone_ids(), *clone_id) > 0
                 : request.includes_logs()) {
      FF_RETURN_IF_ERROR(directory.DeleteFile(request.fork_id(), file.name));
    }
  }
  directory.DeleteForkIfEmpty(request.fork_id());
  return absl::OkStatus();
}

}  // namespace

grpc::Status ReplicaServer::WriteReplica(
    grpc::ServerContext* /*context*/,
    Stream<proto::WriteReplicaRequest, proto::ResultRecord>* stream) {
  return ToGrpcStatus(ReceiveReplica(directory_, acceptance_, *stream));
}

grpc::Status ReplicaServer::CopyReplica(
    grpc::ServerContext* /*context*/, Stream<proto::ResultReference, proto::ResultRecord>* stream) {
  return ToGrpcStatus(FetchReplica(client_, acceptance_, *stream));
}

grpc::Status ReplicaServer::VerifyReplica(
    grpc::ServerContext* /*context*/, Stream<proto::VerifyReplicaRequest, proto::Chunk>* stream) {
  return ToGrpcStatus(ServeVerification(directory_, acceptance_, *stream));
}

grpc::Status ReplicaServer::ReadReplica(grpc::ServerContext* /*context*/,
                                        Stream<proto::ReadReplicaRequest, proto::Chunk>* stream) {
  return ToGrpcStatus(SendReplica(directory_, *stream));
}

grpc::Status ReplicaServer::ReadLog(grpc::ServerContext* /*context*/,
                                    Stream<proto::ReadLogRequest, proto::Chunk>* stream) {
  return ToGrpcStatus(SendLog(directory_, *stream));
}

grpc::Status ReplicaServer::DeleteFiles(grpc::ServerContext* /*context*/,
                                        const proto::DeleteFilesRequest* request,
                                        proto::EmptyReplicaResponse* /*response*/) {
  return ToGrpcStatus(DeleteForkFiles(directory_, *request));
}

}  // namespace flockfork
