#include "map/control_server.h"

#include <poll.h>

#include "base/socket_io.h"

namespace flockfork {
namespace {

using map_protocol::Operation;
using map_protocol::Reply;
using map_protocol::Request;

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
  // Not TMPDIR, which can exceed the length of a socket address.
  std::string directory = "/tmp/flockfork-map-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return MakeErrnoError("cannot create %s", directory);
  directory_ = directory;
  const std::string socket_path = directory_ / "socket";
  sockaddr_un address{};
  FF_CHECK(MakeUnixAddress(socket_path.c_str(), address) == 0);
  listener_.Reset(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (bind(listener_.Get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
      listen(listener_.Get(), SOMAXCONN) != 0) {
    return MakeErrnoError("cannot listen on %s", socket_path);
  }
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
  ucred parent{};
  socklen_t size_bytes = sizeof parent;
  FF_CHECK(getsockopt(parent_connection_.Get(), SOL_SOCKET, SO_PEERCRED, &parent, &size_bytes) ==
           0);
  return absl::StrCat("/proc/", parent.pid, "/cwd");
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
      FF_RETURN_IF_ERROR(HandleAnnounceFork(std::move(attached_fd)));
      break;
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

absl::Status ControlServer::HandleAnnounceFork(UniqueFd attached_fd) {
  if (parent_stdout_read_end_.IsValid()) {
    return absl::FailedPreconditionError(
        "a second process of the command uses the input, but only one can be forked; select it "
        "with --fork-in NAME");
  }
  parent_stdout_read_end_ = std::move(attached_fd);
  state_.UpdateProgress([](JobProgress& progress) { progress.timeline.fork_point = Clock::now(); });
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
