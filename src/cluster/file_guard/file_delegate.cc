#include "cluster/file_guard/file_delegate.h"

#include <fcntl.h>
#include <poll.h>

#include <array>

#include "base/socket_io.h"
#include "base/socket_pair.h"
#include "process/mounts.h"

namespace flockfork {

absl::StatusOr<UniqueFd> FileDelegate::CreateSocket(file_delegation::Mode mode) {
  mode_ = mode;
  FF_ASSIGN_OR_RETURN(const UniqueFd root, CreateDetachedMount("tmpfs"));
  FF_ASSIGN_OR_RETURN(SocketPair sockets, CreateSocketPair(SOCK_STREAM));
  socket_ = std::move(sockets.local);
  fcntl(socket_.Get(), F_SETFL, O_NONBLOCK);  // A delegate must not be able to block the daemon.
  FF_RETURN_IF_ERROR(absl::ErrnoToStatus(-SendAll(socket_.Get(), "", 1, root.Get()),
                                         "cannot send a tmpfs to the file delegate"));
  return std::move(sockets.remote);
}

absl::StatusOr<file_delegation::Reply> FileDelegate::ForwardOperation(
    const FileOperation& operation, file_delegation::Request request, int listener_fd,
    UniqueFd& result_fd, int attached_fd) {
  has_output_ |= operation.kind != FileOperation::Kind::kReplaceLogFile &&
                 operation.kind != FileOperation::Kind::kCreateTemporaryEntry;
  request.kind = operation.kind;
  request.flags = operation.flags;
  request.path_bytes = operation.path.native().size();
  request.source_path_bytes = operation.source_path.native().size();
  const std::string message = std::string(reinterpret_cast<const char*>(&request), sizeof request) +
                              operation.path.native() + operation.source_path.native();
  int error = SendAll(socket_.Get(), message.data(), message.size(), attached_fd);
  file_delegation::Reply reply = 0;
  if (error == 0) {
    std::array entries{pollfd{socket_.Get(), POLLIN}, pollfd{listener_fd}};
    TEMP_FAILURE_RETRY(poll(entries.data(), entries.size(), /*timeout=*/-1));
    error = ReceiveAll(socket_.Get(), &reply, sizeof reply, &result_fd);
    if (error == -EAGAIN) return file_delegation::Reply{EINTR};  // The caller has been killed.
  }
  if (error != 0) return absl::ErrnoToStatus(-error, "the file delegate does not reply");
  return reply;
}

absl::Status FileDelegate::ReportLogFile(const std::string& portable_path, int listener_fd) {
  if (!socket_.IsValid()) return absl::OkStatus();
  UniqueFd unused_fd;
  return ForwardOperation({FileOperation::Kind::kReplaceLogFile, portable_path}, {}, listener_fd,
                          unused_fd)
      .status();
}

absl::Status FileDelegate::ReportTemporaryEntry(const std::string& path, int directory_fd,
                                                int listener_fd) {
  if (mode_ != file_delegation::Mode::kAllOperations || directory_fd < 0) return absl::OkStatus();
  UniqueFd unused_fd;
  return ForwardOperation({FileOperation::Kind::kCreateTemporaryEntry, path}, {}, listener_fd,
                          unused_fd, directory_fd)
      .status();
}

}  // namespace flockfork
