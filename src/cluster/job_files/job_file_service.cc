#include "cluster/job_files/job_file_service.h"

#include <thread>

#include "base/sleep.h"
#include "cluster/host/fork_table.h"
#include "cluster/job_files/host_resolver.h"
#include "cluster/job_files/mount_query.h"
#include "config/daemon_config.h"
#include "job_files/job_file_connection.h"
#include "job_files/job_file_store.h"
#include "proto/job_file_service.grpc.pb.h"
#include "rpc/channel_pool.h"
#include "rpc/status.h"

namespace flockfork {
namespace {

constexpr Duration kExpiryCheckInterval = 5s;
// A read of a published file can hang, and then keeps its thread.
constexpr int kMaxOperationsPerUser = 512;

}  // namespace

class JobFileService::Server final : public proto::JobFiles::Service {
 public:
  Server(const ClusterContext& context, const ForkTable& table)
      : file_config_(context.config.files),
        channels_(context.channels),
        resolver_(context.hosts, table),
        store_(context.config.data_directory / "job-files", Clock::now()),
        hosts_{context.this_host.name(), context.config.min_free_disk_bytes,
               std::bind_front(&Server::RunLocally, this),
               std::bind_front(&Server::RunRemotely, this)},
        expiry_thread_([this](const std::stop_token& stop_token) {
          while (SleepUnlessStopped(kExpiryCheckInterval, stop_token)) {
            store_.DeleteExpiredJobs(Clock::now());
          }
        }) {}

  const JobFileHosts& GetHosts() const { return hosts_; }

  grpc::Status RunOperation(grpc::ServerContext* /*context*/, const proto::JobFileRequest* request,
                            proto::JobFileReply* reply) override {
    UniqueFd no_fd;
    return ToGrpcStatus(RunLocally(*request, *reply, no_fd));
  }

 private:
  absl::Status RunLocally(const proto::JobFileRequest& request, proto::JobFileReply& reply,
                          UniqueFd& fd) {
    if (request.has_mount_query()) return AnswerMountQuery(request.mount_query(), file_config_);
    const bool is_admitted = AddOperations(request.owner_uid(), 1) <= kMaxOperationsPerUser;
    absl::Status status = is_admitted || !request.has_read()
                              ? store_.RunOperation(request, Clock::now(), reply, fd)
                              : absl::UnavailableError("the user has too many unfinished reads");
    AddOperations(request.owner_uid(), -1);
    return status;
  }

  int AddOperations(uid_t uid, int count) {
    const absl::MutexLock lock(&mutex_);
    return operation_counts_[uid] += count;
  }

  absl::Status RunRemotely(const std::string& host_name, const proto::JobFileRequest& request,
                           proto::JobFileReply& reply) {
    const TimePoint deadline = Clock::now() + request.timeout_ms() * 1ms;
    FF_ASSIGN_OR_RETURN(const proto::HostReference host, resolver_.FindHost(host_name, deadline));
    grpc::ClientContext context;
    SetDeadline(context, deadline);
    absl::Status status = FromGrpcStatus(
        proto::JobFiles::Stub(channels_.GetChannel(host)).RunOperation(&context, request, &reply));
    if (!status.ok()) resolver_.RefreshHost(host_name);
    return status;
  }

  const DaemonConfig::Files file_config_;
  ChannelPool& channels_;
  HostResolver resolver_;
  JobFileStore store_;
  const JobFileHosts hosts_;
  absl::Mutex mutex_;
  std::map<uid_t, int> operation_counts_ ABSL_GUARDED_BY(mutex_);
  std::jthread expiry_thread_;
};

JobFileService::JobFileService(const ClusterContext& context, const ForkTable& table)
    : server_(std::make_unique<Server>(context, table)) {}

JobFileService::~JobFileService() = default;

void JobFileService::ServeConnection(int socket_fd, uid_t uid) {
  ServeJobFileConnection(socket_fd, uid, server_->GetHosts());
}

grpc::Service& JobFileService::GetRpcService() { return *server_; }

}  // namespace flockfork
