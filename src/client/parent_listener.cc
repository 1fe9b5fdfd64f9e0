#include "client/parent_listener.h"

#include <future>
#include <list>
#include <thread>

#include "base/fd_wait.h"
#include "base/random.h"
#include "base/sleep.h"
#include "base/socket_io.h"
#include "base/url_redaction.h"
#include "client/framing.h"
#include "client/parent_limits.h"
#include "proto/admin.pb.h"

namespace flockfork {
namespace {

constexpr size_t kMaxCommandBytes = kMaxAdminRequestBytes / 2;
constexpr Duration kClaimTimeout = 60s;

void AnswerCall(const ParentListener::Handler& handle, const std::string& payload,
                UniqueFd socket) {
  std::stop_source cancellation;
  const std::jthread hangup_watcher([&] {
    WaitForFdEvents(socket.Get(), POLLRDHUP, TimePoint::max());
    cancellation.request_stop();
  });
  absl::StatusOr<std::string> result = handle(payload, cancellation.get_token());
  proto::ParentResponse response;
  response.set_error_code(result.status().raw_code());
  response.set_error_message(std::string(result.status().message()));
  if (result.ok()) response.set_payload(*std::move(result));
  SendFrame(socket.Get(), response).IgnoreError();
  shutdown(socket.Get(), SHUT_RDWR);
}

}  // namespace

ParentListener::ParentListener(std::string admin_socket_path, const std::string& name,
                               const std::string& command)
    : admin_socket_path_(std::move(admin_socket_path)) {
  status_.mutable_record()->set_name(name);
  status_.mutable_record()->set_parent_id(GenerateRandom<uint64_t>());
  status_.set_command(RedactUrl(command).substr(0, kMaxCommandBytes));
}

absl::Status ParentListener::ClaimName() {
  FF_ASSIGN_OR_RETURN(UniqueFd socket, ConnectToDaemon(admin_socket_path_));
  {
    const absl::MutexLock lock(&mutex_);
    if (is_stopped_) return absl::CancelledError("the parent is stopping");
    socket_ = std::move(socket);
    proto::AdminRequest request;
    request.set_version(kAdminProtocolVersion);
    request.set_operation(proto::AdminRequest::SERVE_PARENT);
    *request.mutable_parent() = status_;
    request.set_is_new_parent(!has_claimed_name_);
    FF_RETURN_IF_ERROR(SendFrame(socket_.Get(), request));
  }
  for (bool is_confirmed = false; !is_confirmed;) {
    FF_ASSIGN_OR_RETURN(is_confirmed, ReceiveMessage());
  }
  has_claimed_name_ = true;
  return absl::OkStatus();
}

uint64_t ParentListener::GetParentId() const {
  const absl::MutexLock lock(&mutex_);
  return status_.record().parent_id();
}

void ParentListener::AnnounceProcess(pid_t pid, uint64_t image_bytes) {
  const absl::MutexLock lock(&mutex_);
  status_.set_pid(pid);
  status_.set_image_bytes(image_bytes);
  SendFrame(socket_.Get(), status_).IgnoreError();  // ClaimName sends it after a reconnection.
}

absl::Status ParentListener::ServeCalls(const Handler& handle, const std::stop_token& stop_token) {
  std::list<std::future<void>> answers;
  const std::stop_callback close_on_stop(stop_token, [this] {
    const absl::MutexLock lock(&mutex_);
    is_stopped_ = true;
    shutdown(socket_.Get(), SHUT_RDWR);
  });
  while (true) {
    answers.remove_if(
        [](const auto& answer) { return answer.wait_for(0s) == std::future_status::ready; });
    for (Call& call : std::exchange(pending_calls_, {})) {
      answers.push_back(std::async(std::launch::async, AnswerCall, std::cref(handle),
                                   std::move(call.payload), std::move(call.response_socket)));
    }
    WaitForFdEvents(GetSocketFd(), POLLIN, TimePoint::max());
    absl::Status status = ReceiveMessage().status();
    while (absl::IsUnavailable(status) &&
           SleepUnlessStopped(kParentReconnectInterval, stop_token)) {
      status = ClaimName();
    }
    if (stop_token.stop_requested()) return absl::OkStatus();
    FF_RETURN_IF_ERROR(status);
  }
}

absl::StatusOr<bool> ParentListener::ReceiveMessage() {
  proto::AdminResponse message;
  UniqueFd response_socket;
  FF_RETURN_IF_ERROR(AddContext(
      ReceiveFrame(GetSocketFd(), message, kMaxAdminRequestBytes, kClaimTimeout, &response_socket),
      "no answer from flockforkd"));
  FF_RETURN_IF_ERROR(
      absl::Status(static_cast<absl::StatusCode>(message.error_code()), message.error_message()));
  if (response_socket.IsValid()) {
    pending_calls_.push_back({message.data(), std::move(response_socket)});
  }
  return message.is_name_claimed();
}

int ParentListener::GetSocketFd() const {
  const absl::MutexLock lock(&mutex_);
  return socket_.Get();
}

}  // namespace flockfork
