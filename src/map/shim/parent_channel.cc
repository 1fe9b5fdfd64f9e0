#include "map/shim/parent_channel.h"

#include <thread>

#include "base/guest_protocol.h"
#include "base/random.h"
#include "base/time.h"
#include "map/input/input_decoder.h"
#include "map/slice.h"

namespace flockfork {
namespace {

using guest_protocol::kParentId;
using map_protocol::Reply;

constexpr size_t kMaxReplyBytes = sizeof(Reply) + std::max(kRawBlockBytes, sizeof(Slice));
constexpr int kReplyTimeoutMs = 10'000;
constexpr Duration kRetryInterval = 200ms;

}  // namespace

ParentChannel::ParentChannel(ff_cluster* cluster) : cluster_(cluster), message_(kMaxReplyBytes) {}

// Skips replies to repeated requests and to earlier attempts. Returns std::nullopt on a timeout.
std::optional<size_t> ParentChannel::ReceivePayload(uint64_t request_id, std::span<char> payload) {
  while (ff_receive_message(cluster_, /*source_id=*/nullptr, message_.data(), message_.size(),
                            kReplyTimeoutMs) >= 0) {
    Reply reply;
    std::memcpy(&reply, message_.data(), sizeof reply);
    if (reply.request_id != request_id) continue;
    return std::string_view(message_.data() + sizeof reply, reply.payload_bytes)
        .copy(payload.data(), payload.size());
  }
  return std::nullopt;
}

absl::StatusOr<size_t> ParentChannel::CallCommand(map_protocol::Request request,
                                                  std::span<char> payload) {
  const GuestMutexLock lock(&mutex_);
  request.request_id = GenerateRandom<uint64_t>();
  while (true) {
    if (ff_send_message(cluster_, kParentId, &request, sizeof request) >= 0) {
      if (const auto byte_count = ReceivePayload(request.request_id, payload)) return *byte_count;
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
