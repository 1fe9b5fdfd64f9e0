#include "map/control_server.h"

#include <poll.h>

#include "base/peer_identity.h"
#include "base/socket_io.h"

namespace flockfork {
namespace {

using map_protocol::Operation;
using map_protocol::Reply;
using map_protocol::Request;

// ff_fork outlasts its timeout while its outcome is unknown, for ever if the daemon stays down.
constexpr Duration kForkOutcomeTimeout = 10s;

template <typename Value>
std::string CopyToPayload(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// A failure is ignored: the peer has ended, which other threads detect and explain.
void SendReply(int connection_fd, uint64_t request_id, const std::string& payload,
               int attached_fd = -1) {
  const Reply reply{request_id, payload.size()};
  if (SendAll(connection_fd, &reply, sizeof reply, attached_fd) == 0) {
    SendAll(connection_fd, payload.data(), payload.size());
  }
}

}  // namespace

absl::StatusOr<std::string> ControlServer::CreateSocket() {
  std::error_code error;
  absl::Status first_error;
  for (const std::filesystem::path& parent_directory :
       {std::filesystem::temp_directory_path(error), {"/tmp"}, {"/var/tmp"}, {"/dev/shm"}}) {
    if (parent_directory.empty()) continue;
    absl::StatusOr<std::string> socket_path = CreateSocketIn(parent_directory);
    if (socket_path.ok()) return socket_path;
    first_error.Update(socket_path.status());
    RemoveSocket();
  }
  return AddContext(first_error, "set TMPDIR to a writable directory");
}

absl::StatusOr<std::string> ControlServer::CreateSocketIn(
    const std::filesystem::path& parent_directory) {
  std::string directory = std::filesystem::absolute(parent_directory) / "flockfork-map-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return MakeErrnoError("cannot create %s", directory);
  directory_ = directory;
  std::string socket_path = directory_ / "socket";
  FF_ASSIGN_OR_RETURN(listener_, map_protocol::CreateListener(socket_path));
  return socket_path;
}

void ControlServer::RemoveSocket() const {
  std::error_code error;
  if (!directory_.empty()) std::filesystem::remove_all(directory_, error);
}

absl::Status ControlServer::ServeRequests() {
  while (true) {
    UniqueFd connection(accept4(listener_.Get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!connection.IsValid() && errno == EINTR) continue;
    if (!connection.IsValid()) return MakeErrnoError("accept4 on the control socket failed");
    // Serving continues after an error, because the cleanup may still need the fork's ID.
    state_.RecordError(ServeConnection(std::move(connection)));
  }
}

std::filesystem::path ControlServer::GetParentWorkingDirectory() const {
  return absl::StrCat("/proc/", GetPeerIdentity(parent_connection_.Get()).value().pid, "/cwd");
}

absl::Status ControlServer::ForkParent(std::span<const InputTexts> samples,
                                       uint32_t fork_timeout_ms) const {
  absl::Status error;
  state_.UpdateProgress([&error](JobProgress& progress) {
    error = progress.error;
    if (error.ok()) progress.is_parent_ready = false;
  });
  FF_RETURN_IF_ERROR(error);
  SendReply(parent_connection_.Get(), 0, EncodeSamples(samples));
  const Duration timeout = std::chrono::milliseconds(fork_timeout_ms) + kForkOutcomeTimeout;
  if (state_.WaitUntil(Clock::now() + timeout, [&error](const JobProgress& progress) {
        error = progress.error;
        return !error.ok() || progress.is_parent_ready || !progress.fork_id.empty();
      })) {
    return error;
  }
  return absl::UnavailableError(
      "the fork has no outcome: the parent's flockforkd or etcd stopped answering; run "
      "`flockfork doctor`");
}

void ControlServer::WaitForForkOutcome() const {
  state_.WaitUntil(Clock::now() + kForkOutcomeTimeout, [](const JobProgress& progress) {
    return !progress.timeline.fork_point.has_value() || progress.is_parent_ready ||
           !progress.fork_id.empty() || progress.has_fork_failed ||
           progress.program_wait_status.has_value();
  });
}

void ControlServer::WaitForParentExit() const {
  pollfd entry{.fd = parent_connection_.Get(), .events = POLLIN};
  while (poll(&entry, 1, -1) < 0 && errno == EINTR) continue;
}

void ControlServer::ReleaseParent() const { SendReply(parent_connection_.Get(), 0, ""); }

absl::Status ControlServer::ServeConnection(UniqueFd connection) {
  Request request;
  UniqueFd attached_fd;
  if (ReceiveAll(connection.Get(), &request, sizeof request, &attached_fd) != 0) {
    return absl::OkStatus();
  }
  if (request.version != map_protocol::kVersion) {
    return absl::FailedPreconditionError(
        absl::StrFormat("libflockfork_map.so has protocol version %d, but flockfork has %d",
                        request.version, map_protocol::kVersion));
  }
  if (request.input_index >= inputs_.size() || request.clone_id > state_.GetSliceCount()) {
    return absl::InternalError(absl::StrFormat("invalid request: clone_id=%d, input_index=%d",
                                               request.clone_id, request.input_index));
  }
  std::string payload;
  int reply_fd = -1;
  switch (request.operation) {
    case Operation::kAnnounceFork:
      FF_RETURN_IF_ERROR(HandleAnnounceFork(connection.Get(), std::move(attached_fd)));
      break;
    case Operation::kGetPolicy: {
      FF_ASSIGN_OR_RETURN(payload, HandleGetPolicy(connection.Get()));
      break;
    }
    case Operation::kGetSamples:
      parent_connection_ = std::move(connection);
      state_.UpdateProgress([&request](JobProgress& progress) {
        progress.sample_fork_id = request.GetText();
        progress.is_parent_ready = true;
      });
      return absl::OkStatus();
    case Operation::kReportFork:
      parent_connection_ = std::move(connection);
      state_.UpdateProgress([&request](JobProgress& progress) {
        progress.fork_id = request.GetText();
        progress.timeline.fork_end = Clock::now();
      });
      return absl::OkStatus();
    case Operation::kReportFailure:
      state_.UpdateProgress([&request](JobProgress& progress) {
        progress.error.Update(absl::UnknownError(request.GetText()));
        progress.has_fork_failed |= request.clone_id == 0;
      });
      break;
    case Operation::kOpenInput:
      payload = CopyToPayload(inputs_[request.input_index].GetVersion());
      reply_fd = inputs_[request.input_index].GetFd();
      break;
    case Operation::kGetSlice:
      payload = HandleGetSlice(request);
      break;
    case Operation::kReportProgress:
      HandleReportProgress(request);
      break;
    default:
      return absl::InternalError(absl::StrCat("invalid operation ", request.operation));
  }
  SendReply(connection.Get(), request.request_id, payload, reply_fd);
  return absl::OkStatus();
}

absl::StatusOr<ProcessDescription> ControlServer::DescribePeer(int connection_fd) const {
  FF_ASSIGN_OR_RETURN(const PeerIdentity peer, GetPeerIdentity(connection_fd));
  state_.UpdateProgress([&peer](JobProgress& progress) { progress.program_pids.insert(peer.pid); });
  return DescribeProcess(peer.pid, shim_inputs_);
}

absl::StatusOr<std::string> ControlServer::HandleGetPolicy(int connection_fd) const {
  FF_ASSIGN_OR_RETURN(const ProcessDescription process, DescribePeer(connection_fd));
  FF_ASSIGN_OR_RETURN(const ProcessPolicy policy, SelectProcessPolicy(process, profile_options_));
  return EncodePolicy(policy);
}

absl::Status ControlServer::HandleAnnounceFork(int connection_fd, UniqueFd attached_fd) {
  if (parent_stdout_read_end_.IsValid()) {
    return absl::FailedPreconditionError(
        "a second process of the command uses the input, but only one can be forked; select it "
        "with --fork-in NAME");
  }
  parent_stdout_read_end_ = std::move(attached_fd);
  FF_ASSIGN_OR_RETURN(const ProcessDescription process, DescribePeer(connection_fd));
  state_.UpdateProgress([&process](JobProgress& progress) {
    progress.parent_process = process;
    progress.timeline.fork_point = Clock::now();
  });
  return state_.ReadProgress([](const JobProgress& progress) { return progress.error; });
}

std::string ControlServer::HandleGetSlice(const Request& request) const {
  return state_.ReadProgress([&request](const JobProgress& progress) {
    const SliceProgress& slice = progress.slices.at(request.clone_id - 1);
    return slice.inputs.empty() ? "" : CopyToPayload(slice.inputs[request.input_index]);
  });
}

void ControlServer::HandleReportProgress(const Request& request) {
  state_.UpdateProgress([&request](JobProgress& progress) {
    FeedProgress& feed = progress.slices.at(request.clone_id - 1).feeds.at(request.input_index);
    feed.record_count = std::max(feed.record_count, request.value);
    feed.streamed_bytes = std::max(feed.streamed_bytes, request.byte_count);
    progress.timeline.feeding_end = Clock::now();
  });
}

}  // namespace flockfork
