#include "map/shim/parent_channel.h"

#include <optional>
#include <thread>

#include "base/random.h"
#include "base/time.h"
#include "map/input_decoder.h"
#include "map/slice.h"

namespace flockfork {
namespace {

using map_protocol::Reply;

constexpr uint32_t kParentId = 0;
constexpr size_t kMaxReplyBytes = sizeof(Reply) + std::max(kRawBlockBytes, sizeof(Slice));
constexpr int kReplyTimeoutMs = 10'000;
constexpr Duration kRetryInterval = 200ms;

// Skips replies to repeated requests and to earlier attempts. Returns std::nullopt on a timeout.
std::optional<std::string> ReceivePayload(ff_cluster* cluster, uint64_t request_id) {
  std::string message(kMaxReplyBytes, '\0');
  while (true) {
    uint32_t source_id = 0;
    if (ff_receive_message(cluster, &source_id, message.data(), message.size(), kReplyTimeoutMs) <
        0) {
      return std::nullopt;
    }
    Reply reply;
    std::memcpy(&reply, message.data(), sizeof reply);
    if (reply.request_id == request_id) return message.substr(sizeof reply, reply.payload_bytes);
  }
}

}  // namespace

absl::StatusOr<std::string> ParentChannel::CallCommand(map_protocol::Request request) {
  const std::scoped_lock lock(mutex_);
  request.request_id = GenerateRandom<uint64_t>();
  while (true) {
    if (ff_send_message(cluster_, kParentId, &request, sizeof request) >= 0) {
      if (std::optional<std::string> payload = ReceivePayload(cluster_, request.request_id)) {
        return *std::move(payload);
      }
    }
    ff_member parent{};
    if (ff_get_member(cluster_, kParentId, &parent) >= 0 && parent.state != FF_MEMBER_RUNNING) {
      return absl::UnavailableError(
          absl::StrCat("the parent on ", parent.host_name, ", which serves the input, has ended"));
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

}  // namespace flockfork
