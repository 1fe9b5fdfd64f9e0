#include "images/parent_service.h"

#include "base/fd_wait.h"
#include "base/socket_pair.h"
#include "client/framing.h"
#include "client/parent_limits.h"
#include "proto/admin.pb.h"
#include "rpc/status.h"

namespace flockfork {
namespace {

constexpr Duration kResponseTransferTimeout = 10s;

absl::Status MakeParentEndedError() { return absl::NotFoundError("`flockfork serve` has ended"); }

}  // namespace

bool ParentConnection::IsOpen() const {
  return !WaitForFdEvents(socket_.Get(), POLLRDHUP, Clock::now());
}

proto::ParentStatus ParentConnection::GetStatus() const {
  const absl::MutexLock lock(&mutex_);
  return status_;
}

void ParentConnection::SetProcess(pid_t pid, uint64_t image_bytes) {
  const absl::MutexLock lock(&mutex_);
  status_.set_pid(pid);
  status_.set_image_bytes(image_bytes);
}

absl::Status ParentConnection::ConfirmName() {
  proto::AdminResponse confirmation;
  confirmation.set_is_name_claimed(true);
  const absl::MutexLock lock(&send_mutex_);
  return SendFrame(socket_.Get(), confirmation);
}

absl::StatusOr<UniqueFd> ParentConnection::StartCall(const std::string& payload) {
  FF_ASSIGN_OR_RETURN(SocketPair sockets, CreateSocketPair(SOCK_STREAM));
  proto::AdminResponse call;
  call.set_data(payload);
  const absl::MutexLock lock(&send_mutex_);
  if (!accepts_calls_) return MakeParentEndedError();
  // A writable Unix socket has three quarters of its buffer free, so the send does not block.
  if (!WaitForFdEvents(socket_.Get(), POLLOUT, Clock::now() + kParentProbeTimeout)) {
    return absl::UnavailableError("`flockfork serve` accepts no calls; it may be suspended");
  }
  if (!SendFrame(socket_.Get(), call, sockets.remote.Get()).ok()) return MakeParentEndedError();
  return std::move(sockets.local);
}

void ParentConnection::StopCalls() {
  const absl::MutexLock lock(&send_mutex_);
  accepts_calls_ = false;
}

void ParentService::AddParent(const std::shared_ptr<ParentConnection>& parent) {
  const proto::ParentRecord record = parent->GetStatus().record();
  const absl::MutexLock lock(&mutex_);
  parents_[{record.owner_uid(), record.parent_id()}] = parent;
  parent_added_.NotifyAll();
}

void ParentService::RemoveParent(const std::shared_ptr<ParentConnection>& parent) {
  parent->StopCalls();
  const absl::MutexLock lock(&mutex_);
  std::erase_if(parents_, [&](const auto& entry) { return entry.second == parent; });
}

grpc::Status ParentService::DescribeParent(grpc::ServerContext* /*context*/,
                                           const proto::ParentRecord* record,
                                           proto::ParentStatus* status) {
  const auto parent = FindParent(*record);
  if (!parent.ok()) return ToGrpcStatus(parent.status());
  *status = (*parent)->GetStatus();
  if (status->pid() != 0) {
    status->set_warm_host_count(count_warm_hosts_(record->owner_uid(), status->pid()));
  }
  return grpc::Status::OK;
}

grpc::Status ParentService::CallParent(grpc::ServerContext* context,
                                       const proto::CallParentRequest* request,
                                       proto::ParentResponse* response) {
  return ToGrpcStatus(RelayCall(*context, *request, *response));
}

absl::StatusOr<std::shared_ptr<ParentConnection>> ParentService::FindParent(
    const proto::ParentRecord& record) {
  const ParentKey key = {record.owner_uid(), record.parent_id()};
  const bool may_reconnect = record.host().incarnation() != incarnation_;
  const absl::MutexLock lock(&mutex_);
  const bool is_known = parent_added_.WaitUntil(
      mutex_, may_reconnect ? start_time_ + kParentReconnectTimeout : start_time_,
      [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return parents_.contains(key); });
  if (!is_known || !parents_[key]->IsOpen()) return MakeParentEndedError();
  return parents_[key];
}

absl::Status ParentService::RelayCall(const grpc::ServerContext& context,
                                      const proto::CallParentRequest& request,
                                      proto::ParentResponse& response) {
  FF_ASSIGN_OR_RETURN(const auto parent, FindParent(request.record()));
  FF_ASSIGN_OR_RETURN(const UniqueFd socket, parent->StartCall(request.payload()));
  while (!WaitForFdEvents(socket.Get(), POLLIN, Clock::now() + kCancellationPollInterval)) {
    if (context.IsCancelled()) return absl::CancelledError("the caller has ended");
  }
  const absl::Status status =
      ReceiveFrame(socket.Get(), response, kMaxParentResponseBytes, kResponseTransferTimeout);
  return absl::IsUnavailable(status) ? MakeParentEndedError() : status;
}

}  // namespace flockfork
