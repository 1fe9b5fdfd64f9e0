#include "client/framing.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <array>

#include "base/socket_io.h"
#include "base/status.h"
#include "proto/admin.pb.h"

namespace flockfork {
namespace {

absl::Status ToTransferStatus(int error) {
  if (error == 0) return absl::OkStatus();
  if (error == -EAGAIN) return absl::UnavailableError("the response timed out");
  return absl::UnavailableError(absl::ErrnoToStatus(-error, "the connection broke").message());
}

}  // namespace

absl::StatusOr<UniqueFd> ConnectToDaemon(const std::string& socket_path) {
  UniqueFd connection;
  const int error = ConnectUnixSocket(socket_path.c_str(), connection);
  if (error == 0) return connection;
  return absl::UnavailableError(absl::StrCat(
      absl::ErrnoToStatus(-error, "no flockforkd listens on " + socket_path).message(),
      "; start it with `systemctl start flockforkd`, or set FLOCKFORK_POOL and run `flockfork "
      "local up`; in a container, bind the socket's directory"));
}

absl::Status SendFrame(int socket_fd, const google::protobuf::MessageLite& message,
                       int attached_fd) {
  const auto size = static_cast<uint32_t>(message.ByteSizeLong());
  std::string frame(reinterpret_cast<const char*>(&size), sizeof size);
  message.AppendToString(&frame);
  return ToTransferStatus(SendAll(socket_fd, frame.data(), frame.size(), attached_fd));
}

absl::Status SendDataFrame(int socket_fd, EncodedChunk chunk) {
  using google::protobuf::io::CodedOutputStream;
  constexpr uint32_t kLengthDelimitedWireType = 2;
  const std::span<const std::byte> data = chunk.data;
  const uint32_t field_number = chunk.is_compressed
                                    ? proto::AdminResponse::kCompressedDataFieldNumber
                                    : proto::AdminResponse::kDataFieldNumber;
  std::array<uint8_t, 16> header{};
  uint8_t* const field = &header[sizeof(uint32_t)];
  uint8_t* end =
      CodedOutputStream::WriteTagToArray(field_number << 3 | kLengthDelimitedWireType, field);
  end = CodedOutputStream::WriteVarint32ToArray(data.size(), end);
  CodedOutputStream::WriteLittleEndian32ToArray(end - field + data.size(), header.data());
  FF_RETURN_IF_ERROR(ToTransferStatus(SendAll(socket_fd, header.data(), end - header.data())));
  return ToTransferStatus(SendAll(socket_fd, data.data(), data.size()));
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
