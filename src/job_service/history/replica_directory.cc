#include "job_service/history/replica_directory.h"

#include <openssl/sha.h>

#include "base/file_io.h"
#include "base/text_file.h"
#include "rpc/status.h"

namespace flockfork {
namespace {

constexpr size_t kMaxReplicaBytes = size_t{64} << 20;

}  // namespace

std::string ComputeSha256(const std::string& content) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(content.data()), content.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

grpc::Status ReplicaDirectory::WriteFile(grpc::ServerContext* /*call*/,
                                         const proto::ReplicaContent* request,
                                         proto::ReplicaContent* /*reply*/) {
  return ToGrpcStatus(request->has_content() ? WriteContent(*request) : VerifyContent(*request));
}

grpc::Status ReplicaDirectory::ReadFile(grpc::ServerContext* /*call*/,
                                        const proto::ReplicaContent* request,
                                        proto::ReplicaContent* reply) {
  absl::StatusOr<std::string> content = ReadContent(*request);
  if (!content.ok()) return ToGrpcStatus(content.status());
  reply->set_content(*std::move(content));
  return grpc::Status::OK;
}

grpc::Status ReplicaDirectory::DeleteFile(grpc::ServerContext* /*call*/,
                                          const proto::ReplicaContent* request,
                                          proto::ReplicaContent* /*reply*/) {
  const absl::Status status = CheckRequest(*request);
  return ToGrpcStatus(status.ok() ? directory_.DeleteFile(kJobReplicasId, request->name())
                                  : status);
}

absl::Status ReplicaDirectory::CheckRequest(const proto::ReplicaContent& file) const {
  const std::string& name = file.name();
  if (name.empty() || name.starts_with('.') || name.find('/') != std::string::npos) {
    return absl::InvalidArgumentError("invalid name of a replicated file: " + name);
  }
  if (file.host_name().empty() || file.host_name() == host_name_) return absl::OkStatus();
  return absl::UnavailableError("its address now belongs to " + host_name_);
}

absl::StatusOr<std::string> ReplicaDirectory::ReadContent(const proto::ReplicaContent& file) const {
  FF_RETURN_IF_ERROR(CheckRequest(file));
  const absl::StatusOr<UniqueFd> fd = directory_.OpenFile(kJobReplicasId, file.name());
  absl::StatusOr<std::string> content =
      fd.ok() ? ReadToEnd(fd->Get(), file.name(), kMaxReplicaBytes) : fd.status();
  // A lack of descriptors or memory says nothing about the file.
  if (absl::IsResourceExhausted(content.status())) return content;
  if (!content.ok()) return absl::DataLossError(content.status().message());
  if (ComputeSha256(*content) == file.digest()) return content;
  return absl::DataLossError("the replica of " + file.name() + " is corrupt");
}

absl::Status ReplicaDirectory::WriteContent(const proto::ReplicaContent& file) const {
  FF_RETURN_IF_ERROR(CheckRequest(file));
  FF_ASSIGN_OR_RETURN(const TemporaryFile temporary, directory_.CreateFile());
  FF_RETURN_IF_ERROR(directory_.WriteWithinLimit(file.content().size(), [&] {
    return WriteFully(temporary.GetFd(), std::as_bytes(std::span(file.content())));
  }));
  if (fsync(temporary.GetFd()) != 0) return MakeErrnoError("cannot fsync %s", file.name());
  FF_RETURN_IF_ERROR(directory_.PublishFile(temporary, kJobReplicasId, file.name()));
  return directory_.SyncNames(kJobReplicasId);
}

absl::Status ReplicaDirectory::VerifyContent(const proto::ReplicaContent& file) const {
  directory_.CancelDeletion(kJobReplicasId, file.name());  // The caller will rely on the replica.
  return ReadContent(file).status();
}

}  // namespace flockfork
