#include "cluster/job_files/job_file_service.h"

#include <set>
#include <thread>

#include "base/parallel.h"
#include "base/sleep.h"
#include "cluster/host/fork_table.h"
#include "cluster/job_files/host_resolver.h"
#include "cluster/job_files/job_file_handover.h"
#include "cluster/job_files/mount_query.h"
#include "cluster/job_files/successor_reads.h"
#include "config/daemon_config.h"
#include "job_files/job_file_connection.h"
#include "job_files/job_file_store.h"
#include "proto/job_file_service.grpc.pb.h"
#include "rpc/channel_pool.h"
#include "rpc/status.h"
#include "store/fork_store.h"

namespace flockfork {
namespace {

constexpr Duration kExpiryCheckInterval = 5s;
// A read of a published file can hang, and then keeps its thread.
constexpr int kMaxOperationsPerUser = 512;
constexpr size_t kMaxNotificationThreadCount = 16;

}  // namespace

class JobFileService::Server final : public proto::JobFiles::Service {
 public:
  Server(const ClusterContext& context, const ForkTable& table)
      : file_config_(context.config.files),
        channels_(context.channels),
        resolver_(context.hosts, table),
        successors_(context.forks.GetEtcdClient()),
        store_(context.config.data_directory / "job-files", Clock::now()),
        handover_(context, store_),
        hosts_{context.this_host.name(), context.config.min_free_disk_bytes,
               std::bind_front(&Server::RunLocally, this),
               std::bind_front(&Server::RunRemotely, this)},
        expiry_thread_([this](const std::stop_token& stop_token) {
          while (SleepUnlessStopped(kExpiryCheckInterval, stop_token)) {
            store_.DeleteExpiredJobs(Clock::now());
          }
        }) {}

  const JobFileHosts& GetHosts() const { return hosts_; }
  JobFileHandover& GetHandover() { return handover_; }

  grpc::Status RunOperation(grpc::ServerContext* /*context*/, const proto::JobFileRequest* request,
                            proto::JobFileReply* reply) override {
    UniqueFd no_fd;
    return ToGrpcStatus(RunLocally(*request, *reply, no_fd));
  }

  grpc::Status WriteChunk(grpc::ServerContext* /*context*/, const proto::JobFileChunk* chunk,
                          proto::JobFileReply* /*reply*/) override {
    return ToGrpcStatus(store_.ImportChunk(*chunk, hosts_.min_free_disk_bytes, Clock::now()));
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
    const Duration timeout = request.timeout_ms() * 1ms;
    const TimePoint deadline = Clock::now() + timeout;
    const SuccessorMap successors = successors_.FindSuccessors(host_name);
    if (request.has_read()) {
      return ReadFromSuccessorsOrHost(successors, host_name, request, deadline,
                                      std::bind_front(&Server::CallHost, this), reply);
    }
    if (successors.empty() || request.has_mount_query()) {
      return CallHost(host_name, request, deadline, reply);
    }
    // Removals and renewals apply to the copies too. The drained hosts may be gone.
    std::set<std::string> name_set = {host_name};
    for (const auto& [name, names] : successors) name_set.insert(names.begin(), names.end());
    const std::vector<std::string> names(name_set.begin(), name_set.end());
    RunInParallel(names.size(), kMaxNotificationThreadCount, [&](size_t index) {
      proto::JobFileReply ignored_reply;
      CallHost(names[index], request, Clock::now() + timeout, ignored_reply).IgnoreError();
    });
    return absl::OkStatus();
  }

  absl::Status CallHost(const std::string& host_name, const proto::JobFileRequest& request,
                        TimePoint deadline, proto::JobFileReply& reply) {
    if (UniqueFd no_fd; host_name == hosts_.own_name) return RunLocally(request, reply, no_fd);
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
  SuccessorTable successors_;
  JobFileStore store_;
  JobFileHandover handover_;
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

JobFileHandover& JobFileService::GetHandover() { return server_->GetHandover(); }

grpc::Service& JobFileService::GetRpcService() { return *server_; }

}  // namespace flockfork
