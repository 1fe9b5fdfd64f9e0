// The daemon's end of base/guest_protocol.h. Nothing that a guest sends is trusted.
#pragma once

#include <absl/status/statusor.h>

#include <span>
#include <string>
#include <string_view>

#include "base/time.h"
#include "base/unique_fd.h"
#include "cluster/launch/fork_request.h"
#include "protocol/guest_protocol.h"

namespace flockfork {

// Errors are guest errors. Not thread-safe.
class GuestConnection {
 public:
  explicit GuestConnection(UniqueFd socket) : socket_(std::move(socket)) {}

  int GetFd() const { return socket_.Get(); }
  bool IsClosedByGuest() const;

  // Call first. The result has the current version and a terminated, well-formed fork_id. Returns
  // DeadlineExceeded if the request is incomplete after `timeout`; the guest's next write then
  // fails.
  absl::StatusOr<guest_protocol::Request> ReceiveRequest(Duration timeout = 10s);

  // The size that ReceiveMessage will return, or -EMSGSIZE.
  absl::StatusOr<uint64_t> GetMessageSize() const;

  // The payloads of kFork, kSendMessage and kCommitResult.
  absl::StatusOr<ForkRequest> ReceiveForkRequest();
  absl::StatusOr<std::string> ReceiveMessage();
  // Fills the start of `buffer` and returns the size; 0 only at the complete end of the result.
  absl::StatusOr<size_t> ReceiveResultBytes(std::span<std::byte> buffer);

  absl::Status SendReply(int64_t value = 0, std::span<const std::byte> payload = {});
  // SendReply that succeeds only once the guest has acknowledged the reply.
  absl::Status DeliverReply(int64_t value = 0, std::span<const std::byte> payload = {});
  void SendError(const absl::Status& status, int64_t value = 0);

 private:
  absl::Status ReceiveRequestBytes(std::span<std::byte> destination, TimePoint deadline);
  absl::Status ReceiveBytes(std::span<std::byte> destination);
  absl::Status Send(guest_protocol::Reply reply, std::span<const std::byte> payload);

  UniqueFd socket_;
  uint64_t remaining_bytes_ = 0;  // Of the payload, or of its current chunk.
  bool has_more_chunks_ = false;
};

}  // namespace flockfork
