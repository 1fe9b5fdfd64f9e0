#include "client/admin_client.h"

#include <thread>

#include "base/status.h"
#include "client/framing.h"
#include "proto/image_calls.pb.h"

namespace flockfork {
namespace {

using Request = proto::AdminRequest;

constexpr size_t kMaxResponseBytes = size_t{256} << 20;
// For the first response, while another daemon is available as an alternative.
constexpr Duration kAcceptTimeout = 2s;
constexpr Duration kResponseTimeout = 90s;
constexpr Duration kWatchResponseTimeout = 10s;
// If this many running daemons fail, the cause is the pool and not the daemon.
constexpr size_t kMaxFailedDaemons = 3;
constexpr Duration kWaitRetryDelay = 200ms;

Request MakeRequest(Request::Operation operation, const std::string& fork_id = "",
                    uint32_t clone_id = 0) {
  Request request;
  request.set_version(kAdminProtocolVersion);
  request.set_operation(operation);
  request.set_fork_id(fork_id);
  request.set_clone_id(clone_id);
  return request;
}

absl::Status RunExchange(int socket_fd, const Request& request, Duration accept_timeout,
                         TimePoint deadline,
                         const std::function<absl::Status(proto::AdminResponse&)>& handle) {
  FF_RETURN_IF_ERROR(SendFrame(socket_fd, request));
  proto::AdminResponse response;
  for (Duration timeout = accept_timeout;;) {
    FF_RETURN_IF_ERROR(AddContext(ReceiveFrame(socket_fd, response, kMaxResponseBytes,
                                               std::min(timeout, deadline - Clock::now())),
                                  "no answer from flockforkd"));
    if (response.is_last()) {
      return {static_cast<absl::StatusCode>(response.error_code()), response.error_message()};
    }
    FF_RETURN_IF_ERROR(handle(response));
    timeout = request.operation() == Request::WATCH_FORK ? kWatchResponseTimeout : kResponseTimeout;
  }
}

}  // namespace

AdminClient::AdminClient(std::vector<std::string> socket_paths)
    : socket_paths_(std::move(socket_paths)) {}

absl::Status AdminClient::CallDaemon(const Request& request, const ResponseHandler& handle,
                                     TimePoint deadline) const {
  absl::Status handler_status;
  const auto record_status = [&](proto::AdminResponse& response) {
    return handler_status = handle ? handle(response) : absl::OkStatus();
  };
  absl::Status status;
  size_t failure_count = 0;
  const size_t first_index = *preferred_index_;
  for (size_t step = 0; step < socket_paths_.size(); ++step) {
    const size_t index = (first_index + step) % socket_paths_.size();
    const absl::StatusOr<UniqueFd> connection = ConnectToDaemon(socket_paths_[index]);
    if (!connection.ok()) {
      status.Update(connection.status());
      continue;
    }
    const bool is_last = ++failure_count == kMaxFailedDaemons || step + 1 == socket_paths_.size();
    status = RunExchange(connection->Get(), request,
                         is_last ? kWatchResponseTimeout : kAcceptTimeout, deadline, record_status);
    FF_RETURN_IF_ERROR(handler_status);
    if (!absl::IsUnavailable(status)) {
      *preferred_index_ = index;
      return status;
    }
    *preferred_index_ = index + 1;
    if (is_last || Clock::now() >= deadline) break;
  }
  return status.ok() ? absl::UnavailableError("the pool has no hosts") : status;
}

absl::StatusOr<std::vector<proto::HostStatus>> AdminClient::ListHosts(TimePoint deadline) const {
  FF_ASSIGN_OR_RETURN(const auto response,
                      FetchResponse(MakeRequest(Request::LIST_HOSTS), deadline));
  return std::vector(response.hosts().begin(), response.hosts().end());
}

absl::StatusOr<std::vector<proto::ForkSummary>> AdminClient::ListForks() const {
  FF_ASSIGN_OR_RETURN(const auto response, FetchResponse(MakeRequest(Request::LIST_FORKS)));
  return std::vector(response.forks().begin(), response.forks().end());
}

absl::StatusOr<proto::ForkDetails> AdminClient::InspectFork(const std::string& fork_id,
                                                            uint32_t live_usage_count) const {
  Request request = MakeRequest(Request::INSPECT_FORK, fork_id);
  request.set_live_usage_count(live_usage_count);
  FF_ASSIGN_OR_RETURN(proto::AdminResponse response, FetchResponse(request));
  return std::move(*response.mutable_fork());
}

absl::StatusOr<proto::ForkDetails> AdminClient::WaitForFork(const std::string& fork_id,
                                                            TimePoint deadline,
                                                            const ForkObserver& observe) const {
  // A first read reports a missing pool or fork at once, and answers even if `deadline` has passed.
  FF_ASSIGN_OR_RETURN(proto::ForkDetails fork, InspectFork(fork_id));
  absl::Status observer_status = observe ? observe(fork) : absl::OkStatus();
  const auto keep_fork = [&](proto::AdminResponse& response) {
    if (!response.has_fork()) return absl::OkStatus();
    fork.Swap(response.mutable_fork());
    return observer_status = observe ? observe(fork) : absl::OkStatus();
  };
  while (observer_status.ok() && fork.state() == proto::ForkSummary::RUNNING) {
    if (Clock::now() >= deadline) {
      return absl::DeadlineExceededError(absl::StrCat("fork ", fork_id, " is still running"));
    }
    const absl::Status status =
        CallDaemon(MakeRequest(Request::WATCH_FORK, fork_id), keep_fork, deadline);
    if (status.ok()) continue;
    if (!absl::IsUnavailable(status)) return status;
    std::this_thread::sleep_until(std::min(deadline, Clock::now() + kWaitRetryDelay));
  }
  FF_RETURN_IF_ERROR(observer_status);
  return fork;
}

absl::Status AdminClient::ReadResult(const std::string& fork_id, uint32_t clone_id,
                                     const DataConsumer& consume, uint64_t offset,
                                     uint64_t size) const {
  return ReadEncodedResult(fork_id, clone_id, CreateDecodingConsumer(consume), offset, size);
}

absl::Status AdminClient::ReadEncodedResult(const std::string& fork_id, uint32_t clone_id,
                                            const ChunkConsumer& consume, uint64_t offset,
                                            uint64_t size) const {
  Request request = MakeRequest(Request::READ_RESULT, fork_id, clone_id);
  request.set_offset(offset);
  request.set_size(size);
  return ReadData(std::move(request), consume);
}

absl::Status AdminClient::MarkCollected(const std::string& fork_id, uint32_t clone_id) const {
  return CallDaemon(MakeRequest(Request::MARK_COLLECTED, fork_id, clone_id));
}

absl::Status AdminClient::ReadLog(const std::string& fork_id, uint32_t clone_id, uint32_t attempt,
                                  const DataConsumer& consume, bool selects_files,
                                  uint64_t offset) const {
  Request request = MakeRequest(Request::READ_LOG, fork_id, clone_id);
  request.set_attempt(attempt);
  request.set_selects_files(selects_files);
  request.set_offset(offset);
  return ReadData(std::move(request), CreateDecodingConsumer(consume));
}

absl::Status AdminClient::KillFork(const std::string& fork_id) const {
  return CallDaemon(MakeRequest(Request::KILL_FORK, fork_id));
}

absl::Status AdminClient::RemoveFork(const std::string& fork_id) const {
  return CallDaemon(MakeRequest(Request::REMOVE_FORK, fork_id));
}

absl::Status AdminClient::ChangeHost(Request::Operation operation,
                                     const std::string& host_name) const {
  Request request = MakeRequest(operation);
  request.set_host_name(host_name);
  return CallDaemon(request);
}

absl::Status AdminClient::ReadMetrics(const DataConsumer& consume) const {
  return ReadData(MakeRequest(Request::READ_METRICS), CreateDecodingConsumer(consume));
}

absl::StatusOr<std::vector<proto::ParentStatus>> AdminClient::ListParents() const {
  FF_ASSIGN_OR_RETURN(const auto response, FetchResponse(MakeRequest(Request::LIST_PARENTS)));
  return std::vector(response.parents().begin(), response.parents().end());
}

absl::StatusOr<std::string> AdminClient::CallParent(const std::string& name,
                                                    const std::string& payload) const {
  Request request = MakeRequest(Request::CALL_PARENT);
  request.set_parent_name(name);
  request.set_payload(payload);
  FF_ASSIGN_OR_RETURN(proto::AdminResponse response, FetchResponse(request));
  return std::move(*response.mutable_data());
}

absl::Status AdminClient::RemoveParent(const std::string& name,
                                       std::optional<uid_t> owner_uid) const {
  proto::ImageCall call;
  call.set_name(name);
  proto::ImageCall::RemoveName& removal = *call.mutable_remove_name();
  if (owner_uid.has_value()) removal.set_owner_uid(*owner_uid);
  Request request = MakeRequest(Request::CALL_IMAGES);
  request.set_payload(call.SerializeAsString());
  return CallDaemon(request);
}

absl::Status AdminClient::WriteProgress(const std::string& fork_id,
                                        const proto::ReadProgress& progress) const {
  Request request = MakeRequest(Request::WRITE_PROGRESS, fork_id);
  *request.mutable_progress() = progress;
  return CallDaemon(request);
}

absl::StatusOr<proto::ReadProgress> AdminClient::ReadProgress(const std::string& fork_id) const {
  FF_ASSIGN_OR_RETURN(const auto response,
                      FetchResponse(MakeRequest(Request::READ_PROGRESS, fork_id)));
  return response.progress();
}

absl::StatusOr<std::vector<proto::TaskTimeline>> AdminClient::ReadTimelines(
    const std::string& fork_id) const {
  FF_ASSIGN_OR_RETURN(const auto response,
                      FetchResponse(MakeRequest(Request::READ_TIMELINES, fork_id)));
  return std::vector(response.timelines().begin(), response.timelines().end());
}

absl::StatusOr<proto::AdminResponse> AdminClient::FetchResponse(const Request& request,
                                                                TimePoint deadline) const {
  proto::AdminResponse latest_response;
  const auto keep_response = [&](proto::AdminResponse& response) {
    latest_response.Swap(&response);
    return absl::OkStatus();
  };
  FF_RETURN_IF_ERROR(CallDaemon(request, keep_response, deadline));
  return latest_response;
}

absl::Status AdminClient::ReadData(Request request, const ChunkConsumer& consume) const {
  return CallDaemon(request, [&](proto::AdminResponse& response) -> absl::Status {
    const bool is_compressed = !response.compressed_data().empty();
    const std::string& data = is_compressed ? response.compressed_data() : response.data();
    if (data.empty()) return absl::OkStatus();
    const EncodedChunk chunk{std::as_bytes(std::span(data)), is_compressed};
    FF_ASSIGN_OR_RETURN(const uint64_t byte_count, GetDecodedSize(chunk));
    request.set_offset(request.offset() + byte_count);
    request.set_size(request.size() - std::min(request.size(), byte_count));
    return consume(chunk);
  });
}

}  // namespace flockfork
