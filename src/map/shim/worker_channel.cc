#include "map/shim/worker_channel.h"

#include "base/socket_io.h"
#include "map/shim/loaded_file_log.h"
#include "map/shim/read_counter.h"
#include "protocol/map/control_protocol.h"

namespace flockfork {

using channel_protocol::Operation;

WorkerChannel::WorkerChannel(int channel_fd)
    : channel_fd_(channel_fd), file_id_(GetFileId(channel_fd)) {
  fcntl(channel_fd, F_SETFD, FD_CLOEXEC);
  const UniqueFd status_file(open("/proc/self/status", O_RDONLY | O_CLOEXEC));
  const GuestMutexLock lock(&mutex_);
  SendRequest({.operation = Operation::kAttachStatusFile}, {}, status_file.Get()).IgnoreError();
}

absl::StatusOr<channel_protocol::FileMode> WorkerChannel::ReceiveFileMode() const {
  channel_protocol::FileMode mode{};
  UniqueFd file_log;
  channel_protocol::ReadNumbering numbering;
  int error = ReceiveAll(channel_fd_, &mode, sizeof mode, &file_log);
  if (error == 0) error = ReceiveAll(channel_fd_, &numbering, sizeof numbering);
  if (error != 0) return absl::ErrnoToStatus(-error, "cannot receive from the worker");
  StartTaskLog(file_log.Get());
  RequestReadNumbering(numbering);
  return mode;
}

absl::Status WorkerChannel::AttachForbiddenOutput(int fd, const absl::Status& error) {
  const GuestMutexLock lock(&mutex_);
  return SendRequest({.operation = Operation::kAttachForbiddenOutput}, std::string(error.message()),
                     fd);
}

absl::Status WorkerChannel::ReportNoMatch() {
  const GuestMutexLock lock(&mutex_);
  return SendRequest({.operation = Operation::kReportNoMatch});
}

absl::Status WorkerChannel::RedirectStandardError() {
  // A program without standard error can have opened a file that it reads as descriptor 2.
  if (GetFileId(STDERR_FILENO) == GetFileId(STDOUT_FILENO) ||
      (fcntl(STDERR_FILENO, F_GETFL) & O_ACCMODE) == O_RDONLY) {
    return absl::OkStatus();
  }
  FF_ASSIGN_OR_RETURN(const Pipe pipe, CreatePipe());
  const GuestMutexLock lock(&mutex_);
  FF_RETURN_IF_ERROR(
      SendRequest({.operation = Operation::kAttachErrorPipe}, {}, pipe.read_end.Get()));
  return ReplaceDescriptor(STDERR_FILENO, pipe.write_end.Get());
}

absl::StatusOr<UniqueFd> WorkerChannel::OpenInput(uint32_t input_index) {
  const GuestMutexLock lock(&mutex_);
  FF_RETURN_IF_ERROR(SendRequest({.operation = Operation::kOpenInput, .value = input_index}));
  char reply = 0;
  UniqueFd read_end;
  ReceiveAll(channel_fd_, &reply, sizeof reply, &read_end);
  if (read_end.IsValid()) return read_end;
  return absl::UnavailableError(
      absl::StrCat("cannot receive the descriptor of input ", input_index + 1));
}

absl::Status WorkerChannel::DeferRemoval(uint64_t id, const std::string& path) {
  const GuestMutexLock lock(&mutex_);
  return SendRequest({.operation = Operation::kDeferRemoval, .value = id}, path);
}

void WorkerChannel::ReportFailureAndExit(const absl::Status& error) {
  const GuestMutexLock lock(&mutex_);
  SendRequest({.operation = Operation::kReportFailure}, std::string(error.message())).IgnoreError();
  map_protocol::PrintErrorAndExit(error);
}

absl::Status WorkerChannel::SendRequest(channel_protocol::Request request, std::string_view text,
                                        int attached_fd) {
  if (GetFileId(channel_fd_) != file_id_) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the program has closed descriptor %d, through which it receives its input", channel_fd_));
  }
  request.text_bytes = text.size();
  std::string message(reinterpret_cast<const char*>(&request), sizeof request);
  message += text;
  const int error = SendAll(channel_fd_, message.data(), message.size(), attached_fd);
  return absl::ErrnoToStatus(-error, "cannot send a request to the worker");
}

}  // namespace flockfork
