#include "cluster/files/file_service.h"

#include <thread>

#include "cluster/files/written_files.h"
#include "config/daemon_config.h"
#include "files/generation_files.h"
#include "files/source/detached_readers.h"
#include "process/directory_identity.h"
#include "proto/file_service.grpc.pb.h"
#include "results/data_directory.h"
#include "rpc/channel_pool.h"
#include "rpc/status.h"

namespace flockfork {
namespace {

// A holder gets its blocks from the holders before it.
constexpr Duration kBlockArrivalTimeout = 3s;
constexpr Duration kOriginCallTimeout = 30s;

std::string ReadOriginId(const std::filesystem::path& data_directory) {
  const DirectoryIdentity identity = ReadDirectoryIdentity(AT_FDCWD, data_directory.c_str());
  return absl::StrCat(identity.inode, " ", identity.birth_time_ns);
}

class PoolFilePeers final : public FilePeers {
 public:
  explicit PoolFilePeers(ChannelPool& channels) : channels_(channels) {}

  absl::StatusOr<proto::FileReply> AnswerQueries(const Call& call,
                                                 const proto::FileRequest& request) override {
    return CallHost(call, &Stub::AnswerQueries, request);
  }
  absl::StatusOr<proto::AnswerLogReply> ReadAnswerLog(
      const Call& call, const proto::AnswerLogRequest& request) override {
    return CallHost(call, &Stub::ReadAnswerLog, request);
  }
  absl::StatusOr<proto::CachedBlocksReply> ReadCachedBlocks(
      const Call& call, const proto::CachedBlocksRequest& request) override {
    return CallHost(call, &Stub::ReadCachedBlocks, request);
  }
  absl::StatusOr<proto::FileResult> ReadOriginFile(const Call& call,
                                                   const proto::OriginFileRequest& request) {
    return CallHost(call, &Stub::ReadOriginFile, request);
  }

 private:
  using Stub = proto::Files::Stub;

  template <typename Request, typename Reply>
  absl::StatusOr<Reply> CallHost(const Call& call,
                                 grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                              Reply*),
                                 const Request& request) {
    if (call.stop_token.stop_requested()) return absl::CancelledError();
    grpc::ClientContext context;
    SetDeadline(context, call.deadline);
    const std::stop_callback cancel_call(call.stop_token, [&] { context.TryCancel(); });
    Stub stub(channels_.GetChannel(call.host));
    Reply reply;
    FF_RETURN_IF_ERROR(FromGrpcStatus((stub.*method)(&context, request, &reply)));
    return reply;
  }

  ChannelPool& channels_;
};

}  // namespace

class FileService::Server final : public proto::Files::Service {
 public:
  Server(const DaemonConfig& config, const proto::HostReference& this_host,
         const DataDirectory& data_directory, ChannelPool& channels)
      : this_host_(this_host),
        origin_id_(ReadOriginId(config.data_directory)),
        source_timeout_(config.source_timeout),
        origin_timeout_(config.files.origin_timeout),
        view_host_{config.data_directory / "layers", config.runtime_directory,
                   config.files.host_paths, config.files.serves_all_mounts},
        peers_(channels),
        cache_(data_directory.GetTemporaryDirectory() / "blocks", config.files.cache_limit_bytes,
               std::bind_front(&DataDirectory::GetAvailableBytes, &data_directory)) {
    std::vector<std::filesystem::path> paths;
    std::error_code error;
    for (const auto& entry :
         std::filesystem::directory_iterator(view_host_.layer_directory, error)) {
      if (entry.path().filename().string().starts_with("layers-")) paths.push_back(entry.path());
    }
    recovery_thread_ = std::jthread([paths, &data_directory] {
      for (const std::filesystem::path& path : paths) RecoverWrittenFiles(path, data_directory);
    });
  }

  std::shared_ptr<GenerationFiles> OpenGeneration(const proto::GenerationSpec& spec,
                                                  const proto::Descriptor& descriptor,
                                                  std::shared_ptr<FileOrigin> origin) {
    auto files = std::make_shared<GenerationFiles>(
        FileClient::Options{peers_, cache_, this_host_, spec.generation_id(), spec.owner_uid(),
                            spec.is_stored() ? origin_timeout_ : source_timeout_},
        view_host_, descriptor, std::move(origin));
    const absl::MutexLock lock(&mutex_);
    absl::erase_if(generations_, [](const auto& entry) { return entry.second.expired(); });
    generations_[spec.generation_id()] = files;
    return files;
  }

  grpc::Status AnswerQueries(grpc::ServerContext* /*context*/, const proto::FileRequest* request,
                             proto::FileReply* reply) override {
    const auto files = FindGeneration(request->generation_id());
    if (files.ok()) *reply = (*files)->AnswerQueries(*request);
    return ToGrpcStatus(files.status());
  }

  grpc::Status ReadAnswerLog(grpc::ServerContext* /*context*/,
                             const proto::AnswerLogRequest* request,
                             proto::AnswerLogReply* reply) override {
    const auto files = FindGeneration(request->generation_id());
    if (files.ok()) *reply = (*files)->ReadAnswerLog(request->first_index());
    return ToGrpcStatus(files.status());
  }

  // Needs no generation, so a host stays a holder after its clone has ended.
  grpc::Status ReadCachedBlocks(grpc::ServerContext* /*context*/,
                                const proto::CachedBlocksRequest* request,
                                proto::CachedBlocksReply* reply) override {
    const TimePoint deadline = Clock::now() + kBlockArrivalTimeout;
    for (const std::string& digest : request->digests()) {
      cache_.WaitForBlock(request->owner_uid(), digest, deadline);
      std::optional<std::string> block = cache_.ReadBlock(request->owner_uid(), digest);
      if (!block.has_value()) return {grpc::StatusCode::NOT_FOUND, "the block is not cached"};
      reply->add_blocks(*std::move(block));
    }
    return grpc::Status::OK;
  }

  grpc::Status ReadOriginFile(grpc::ServerContext* /*context*/,
                              const proto::OriginFileRequest* request,
                              proto::FileResult* result) override {
    if (!request->origin_id().empty() && request->origin_id() != origin_id_) {
      return {grpc::StatusCode::NOT_FOUND, "the image was captured on another host"};
    }
    *result = ToFileResult(detached_readers_.AnswerQuery(request->setup(), request->query()));
    return grpc::Status::OK;
  }

  PoolFilePeers& GetPeers() { return peers_; }
  const std::string& GetOriginId() const { return origin_id_; }

 private:
  absl::StatusOr<std::shared_ptr<GenerationFiles>> FindGeneration(const std::string& id) {
    const absl::MutexLock lock(&mutex_);
    const auto entry = generations_.find(id);
    if (auto files = entry != generations_.end() ? entry->second.lock() : nullptr) return files;
    return absl::UnavailableError("it has left the fork");
  }

  const proto::HostReference& this_host_;
  const std::string origin_id_;
  const Duration source_timeout_;
  const Duration origin_timeout_;
  const ViewHost view_host_;
  PoolFilePeers peers_;
  BlockCache cache_;
  DetachedReaders detached_readers_;
  absl::Mutex mutex_;
  absl::flat_hash_map<std::string, std::weak_ptr<GenerationFiles>> generations_
      ABSL_GUARDED_BY(mutex_);
  std::jthread recovery_thread_;
};

FileService::FileService(const DaemonConfig& config, const proto::HostReference& this_host,
                         const DataDirectory& data_directory, ChannelPool& channels)
    : server_(std::make_unique<Server>(config, this_host, data_directory, channels)) {}

FileService::~FileService() = default;

std::shared_ptr<GenerationFiles> FileService::OpenGeneration(const proto::GenerationSpec& spec,
                                                             const proto::Descriptor& descriptor,
                                                             std::shared_ptr<FileOrigin> origin) {
  return server_->OpenGeneration(spec, descriptor, std::move(origin));
}

absl::StatusOr<proto::FileResult> FileService::ReadOriginFile(
    const proto::HostReference& host, const proto::OriginFileRequest& request) {
  FF_ASSIGN_OR_RETURN(
      proto::FileResult result,
      server_->GetPeers().ReadOriginFile({host, Clock::now() + kOriginCallTimeout}, request));
  FF_RETURN_IF_ERROR(GetResultStatus(result));
  return result;
}

const std::string& FileService::GetOriginId() const { return server_->GetOriginId(); }

grpc::Service& FileService::GetRpcService() { return *server_; }

}  // namespace flockfork
