#include "job_service/history/replica_directory.h"

#include <fcntl.h>
#include <openssl/sha.h>
#include <sys/stat.h>

#include "base/file_io.h"
#include "base/text_file.h"
#include "rpc/status.h"

namespace flockfork {
namespace {

bool SyncDirectory(const std::filesystem::path& path) {
  const UniqueFd directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return directory.IsValid() && fsync(directory.Get()) == 0;
}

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
  return ToGrpcStatus(request->has_content() ? WriteContent(*request)
                                             : ReadContent(*request).status());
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
  const absl::StatusOr<std::filesystem::path> path = GetFilePath(request->name());
  if (path.ok()) unlink(path->c_str());
  return ToGrpcStatus(path.status());
}

std::vector<std::string> ReplicaDirectory::ListOldFiles() const {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_, error), end; entry != end;
       entry.increment(error)) {
    if (IsFileOld(entry->path().filename())) names.push_back(entry->path().filename());
  }
  return names;
}

void ReplicaDirectory::DeleteFileIfOld(const std::string& name) const {
  if (IsFileOld(name)) unlink((path_ / name).c_str());
}

bool ReplicaDirectory::IsFileOld(const std::string& name) const {
  std::error_code error;
  const auto write_time = last_write_time(path_ / name, error);
  return !error && std::chrono::file_clock::now() - write_time > kReplicaListingTimeout;
}

absl::StatusOr<std::filesystem::path> ReplicaDirectory::GetFilePath(const std::string& name) const {
  if (name.empty() || name.starts_with('.') || name.find('/') != std::string::npos) {
    return absl::InvalidArgumentError("invalid name of a replicated file: " + name);
  }
  return path_ / name;
}

absl::StatusOr<std::string> ReplicaDirectory::ReadContent(const proto::ReplicaContent& file) const {
  FF_ASSIGN_OR_RETURN(const std::filesystem::path path, GetFilePath(file.name()));
  FF_ASSIGN_OR_RETURN(std::string content, ReadTextFile(path));
  if (ComputeSha256(content) == file.digest()) return content;
  return absl::DataLossError(path.string() + " is corrupt");
}

absl::Status ReplicaDirectory::WriteContent(const proto::ReplicaContent& file) const {
  FF_ASSIGN_OR_RETURN(const std::filesystem::path path, GetFilePath(file.name()));
  FF_ASSIGN_OR_RETURN(const TemporaryFile temporary, data_directory_.CreateFile());
  FF_RETURN_IF_ERROR(data_directory_.WriteWithinLimit(file.content().size(), [&] {
    return WriteFully(temporary.GetFd(), std::as_bytes(std::span(file.content())));
  }));
  const bool has_directory =
      mkdir(path_.c_str(), S_IRWXU) == 0 ? SyncDirectory(path_.parent_path()) : errno == EEXIST;
  if (!has_directory || fsync(temporary.GetFd()) != 0 ||
      rename(temporary.GetPath().c_str(), path.c_str()) != 0 || !SyncDirectory(path_)) {
    return MakeErrnoError("cannot save %s", path.string());
  }
  return absl::OkStatus();
}

}  // namespace flockfork
