#include "daemon/guest_connection.h"

#include <absl/strings/ascii.h>
#include <poll.h>

#include <algorithm>

#include "base/socket_io.h"
#include "base/status.h"
#include "cluster/guest_error.h"

namespace flockfork {
namespace {

using guest_protocol::ForkArguments;

template <typename Value>
std::span<std::byte> AsWritableBytes(Value& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

}  // namespace

bool GuestConnection::IsClosedByGuest() const {
  pollfd event{.fd = socket_.Get()};
  return poll(&event, 1, /*timeout=*/0) > 0;
}

absl::StatusOr<guest_protocol::Request> GuestConnection::ReceiveRequest(Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  // The version alone first, since a request of another version may be shorter.
  guest_protocol::Request request;
  FF_RETURN_IF_ERROR(ReceiveRequestBytes(AsWritableBytes(request.version), deadline));
  if (request.version != guest_protocol::kVersion) {
    return MakeGuestError(
        EPROTO, absl::StrFormat("libflockfork speaks guest protocol version %d and flockforkd "
                                "version %d; install both from one release",
                                request.version, guest_protocol::kVersion));
  }
  FF_RETURN_IF_ERROR(
      ReceiveRequestBytes(AsWritableBytes(request).subspan(sizeof request.version), deadline));

  const std::string_view fork_id(request.fork_id, strnlen(request.fork_id, sizeof request.fork_id));
  const auto is_id_character = [](char byte) { return absl::ascii_isxdigit(byte) || byte == '-'; };
  if (fork_id.size() == sizeof request.fork_id || !std::ranges::all_of(fork_id, is_id_character)) {
    return MakeGuestError(EINVAL, "the handle has a malformed fork ID");
  }
  has_more_chunks_ = request.operation == guest_protocol::Operation::kCommitResult &&
                     request.payload_bytes == guest_protocol::kChunkedPayload;
  remaining_bytes_ = has_more_chunks_ ? 0 : request.payload_bytes;
  return request;
}

absl::StatusOr<ForkRequest> GuestConnection::ReceiveForkRequest() {
  ForkRequest request;
  ForkArguments& arguments = request.arguments;
  FF_RETURN_IF_ERROR(ReceiveBytes(AsWritableBytes(arguments)));
  FF_RETURN_IF_ERROR(CompleteForkArguments(arguments));
  const uint64_t expected_bytes =
      sizeof arguments + arguments.clone_hosts_bytes +
      (arguments.scratch_range_count + arguments.prefetch_range_count) * sizeof(AddressRange);
  FF_RETURN_IF_ERROR(CheckLimit("payload_bytes", remaining_bytes_, expected_bytes, expected_bytes));
  request.scratch_ranges.resize(arguments.scratch_range_count);
  request.prefetch_ranges.resize(arguments.prefetch_range_count);
  for (std::vector<AddressRange>* ranges : {&request.scratch_ranges, &request.prefetch_ranges}) {
    FF_RETURN_IF_ERROR(ReceiveBytes(std::as_writable_bytes(std::span(*ranges))));
    for (const AddressRange& range : *ranges) {
      FF_RETURN_IF_ERROR(
          CheckLimit("the size of a hint", range.size_bytes, 0, UINT64_MAX - range.address));
    }
  }
  std::string clone_hosts(arguments.clone_hosts_bytes, '\0');
  FF_RETURN_IF_ERROR(ReceiveBytes(std::as_writable_bytes(std::span(clone_hosts))));
  FF_ASSIGN_OR_RETURN(request.clone_host_names, ParseCloneHosts(clone_hosts));
  return request;
}

absl::StatusOr<uint64_t> GuestConnection::GetMessageSize() const {
  if (remaining_bytes_ > guest_protocol::kMaxMessageBytes) {
    return MakeGuestError(
        EMSGSIZE, absl::StrFormat("size=%d exceeds the message limit of %d bytes", remaining_bytes_,
                                  guest_protocol::kMaxMessageBytes));
  }
  return remaining_bytes_;
}

absl::StatusOr<std::string> GuestConnection::ReceiveMessage() {
  FF_ASSIGN_OR_RETURN(const uint64_t size_bytes, GetMessageSize());
  std::string message(size_bytes, '\0');
  FF_RETURN_IF_ERROR(ReceiveBytes(std::as_writable_bytes(std::span(message))));
  return message;
}

absl::StatusOr<size_t> GuestConnection::ReceiveResultBytes(std::span<std::byte> buffer) {
  if (remaining_bytes_ == 0 && has_more_chunks_) {
    FF_RETURN_IF_ERROR(ReceiveBytes(AsWritableBytes(remaining_bytes_)));
    has_more_chunks_ = remaining_bytes_ > 0;
  }
  const size_t size_bytes = std::min<uint64_t>(buffer.size(), remaining_bytes_);
  FF_RETURN_IF_ERROR(ReceiveBytes(buffer.first(size_bytes)));
  remaining_bytes_ -= size_bytes;
  return size_bytes;
}

absl::Status GuestConnection::ReceiveRequestBytes(std::span<std::byte> destination,
                                                  TimePoint deadline) {
  while (!destination.empty()) {
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    // Bytes that were queued before the shutdown stay readable, so a request that the guest could
    // send is served.
    if (timeout <= 0ms) {
      shutdown(socket_.Get(), SHUT_RD);
      if (ReceiveBytes(destination).ok()) break;
      return absl::DeadlineExceededError("the request did not arrive before the timeout");
    }
    const ssize_t size_bytes =
        recv(socket_.Get(), destination.data(), destination.size(), MSG_DONTWAIT);
    if (size_bytes > 0) {
      destination = destination.subspan(size_bytes);
    } else if (size_bytes < 0 && errno == EAGAIN) {
      pollfd event{.fd = socket_.Get(), .events = POLLIN};
      poll(&event, 1, static_cast<int>(timeout.count()));
    } else {
      return MakeGuestError(ECONNRESET, "the request is incomplete");
    }
  }
  return absl::OkStatus();
}

absl::Status GuestConnection::ReceiveBytes(std::span<std::byte> destination) {
  const int error = ReceiveAll(socket_.Get(), destination.data(), destination.size());
  return error == 0 ? absl::OkStatus() : MakeGuestError(-error, "the request is incomplete");
}

absl::Status GuestConnection::SendReply(int64_t value, std::span<const std::byte> payload) {
  return Send({.value = value}, payload);
}

absl::Status GuestConnection::DeliverReply(int64_t value, std::span<const std::byte> payload) {
  FF_RETURN_IF_ERROR(SendReply(value, payload));
  std::byte acknowledgement{};
  return ReceiveBytes(AsWritableBytes(acknowledgement));
}

void GuestConnection::SendError(const absl::Status& status, int64_t value) {
  const absl::string_view text = status.message().substr(0, guest_protocol::kMaxErrorTextBytes);
  Send({.error = -GetGuestErrorNumber(status), .value = value},
       std::as_bytes(std::span(text.data(), text.size())))
      .IgnoreError();
}

absl::Status GuestConnection::Send(guest_protocol::Reply reply,
                                   std::span<const std::byte> payload) {
  reply.payload_bytes = payload.size();
  int error = SendAll(socket_.Get(), &reply, sizeof reply);
  if (error == 0) error = SendAll(socket_.Get(), payload.data(), payload.size());
  return error == 0 ? absl::OkStatus() : absl::CancelledError("the caller has disconnected");
}

}  // namespace flockfork
