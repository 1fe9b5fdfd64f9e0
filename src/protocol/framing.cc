#include "protocol/framing.h"

#include <algorithm>

#include "base/socket_io.h"
#include "base/status.h"

namespace flockfork {

absl::Status ToTransferStatus(int error) {
  if (error == 0) return absl::OkStatus();
  if (error == -EAGAIN) return absl::UnavailableError("the response timed out");
  return absl::UnavailableError(absl::ErrnoToStatus(-error, "the connection broke").message());
}

absl::Status SendFrame(int socket_fd, const google::protobuf::MessageLite& message,
                       int attached_fd) {
  const auto size = static_cast<uint32_t>(message.ByteSizeLong());
  std::string frame(reinterpret_cast<const char*>(&size), sizeof size);
  message.AppendToString(&frame);
  return ToTransferStatus(SendAll(socket_fd, frame.data(), frame.size(), attached_fd));
}

absl::Status ReceiveFrame(int socket_fd, google::protobuf::MessageLite& message, size_t max_bytes,
                          Duration timeout, UniqueFd* attached_fd) {
  const int64_t timeout_us = std::max<int64_t>(ToMicroseconds(timeout), 1);  // 0 means no limit.
  const timeval limit{timeout_us / 1'000'000, timeout_us % 1'000'000};
  if (setsockopt(socket_fd, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit) != 0) {
    return MakeErrnoError("cannot set SO_RCVTIMEO");
  }
  uint32_t size = 0;
  FF_RETURN_IF_ERROR(ToTransferStatus(ReceiveAll(socket_fd, &size, sizeof size, attached_fd)));
  if (size > max_bytes) {
    return absl::InvalidArgumentError(
        absl::StrFormat("a message of %d bytes exceeds the limit of %d bytes", size, max_bytes));
  }
  const auto bytes = std::make_unique_for_overwrite<char[]>(size);
  FF_RETURN_IF_ERROR(ToTransferStatus(ReceiveAll(socket_fd, bytes.get(), size)));
  if (message.ParseFromArray(bytes.get(), static_cast<int>(size))) return absl::OkStatus();
  return absl::InvalidArgumentError("the message is not a valid " + message.GetTypeName());
}

}  // namespace flockfork
