#include "cluster/control/call_tree.h"

#include <algorithm>
#include <cmath>

#include "base/status.h"
#include "cluster/placement/placement.h"

namespace flockfork {
namespace {

// Outcomes within this time share one message, unless the last one arrives earlier.
constexpr Duration kOutcomeBatchDuration = 8ms;
constexpr Duration kCancellationCheckInterval = 50ms;

absl::Status StartForwardedCall(ControlClient& client, const proto::ForwardCallsRequest& request,
                                const proto::ForwardCallsRequest::Call& call, TimePoint deadline,
                                TreeCall::Callback on_finish) {
  const auto start_call = [&](auto method) {
    StartSerializedCall(client, call.host(), method, request.shared_request() + call.request(),
                        deadline, std::move(on_finish));
    return absl::OkStatus();
  };
  if (request.method() == kReserveClone.id) return start_call(kReserveClone);
  if (request.method() == kRestoreClone.id) return start_call(kRestoreClone);
  if (request.method() == kReleaseClone.id) return start_call(kReleaseClone);
  return absl::InvalidArgumentError(absl::StrCat("cannot forward method ", request.method()));
}

}  // namespace

void TreeCall::CallDirectly() {
  if (on_finish_ && !direct_call_id_) {
    direct_call_id_ =
        start_direct_call_(std::bind_front(&TreeCall::FinishCall, shared_from_this()));
  }
}

void TreeCall::RepeatDirectly() {
  if (const auto id = std::exchange(direct_call_id_, std::nullopt)) client_.CancelCall(*id);
  CallDirectly();
}

void TreeCall::FinishCall(const absl::Status& status, const std::string& serialized_reply) {
  if (on_finish_) std::exchange(on_finish_, nullptr)(status, serialized_reply);
}

std::vector<std::vector<size_t>> GroupHosts(std::span<const proto::HostReference> hosts,
                                            size_t min_tree_host_count) {
  std::vector<std::vector<size_t>> groups;
  if (hosts.size() < min_tree_host_count) {
    for (size_t index = 0; index < hosts.size(); ++index) groups.push_back({index});
    return groups;
  }
  // The coordinator makes two calls for each group, and a forwarder one for each of its hosts.
  groups.resize(std::lround(std::sqrt(static_cast<double>(hosts.size()) / 2)));
  const auto hash_host = [&](size_t index) { return HashStably(hosts[index].name()); };
  for (size_t index = 0; index < hosts.size(); ++index) {
    groups[hash_host(index) % groups.size()].push_back(index);
  }
  std::erase_if(groups, [](const auto& group) { return group.empty(); });
  for (std::vector<size_t>& group : groups) std::ranges::sort(group, {}, hash_host);
  return groups;
}

void CallTree::Start(const google::protobuf::MessageLite& shared_request) {
  if (calls_.empty()) return;
  *shared_request_ = shared_request.SerializeAsString();
  const std::vector<std::vector<size_t>> groups = GroupHosts(hosts_, min_tree_host_count_);
  std::vector<proto::HostReference> forwarders;
  for (const std::vector<size_t>& group : groups) forwarders.push_back(hosts_[group.front()]);
  if (forwarders.size() > 1) client_.StartConnecting(forwarders);
  // The calls with two hops go first.
  for (const std::span<const size_t> group : groups) {
    if (group.size() > 1) StartForwarder(hosts_[group.front()], group.subspan(1));
  }
  for (const std::vector<size_t>& group : groups) calls_[group.front()]->CallDirectly();
}

void CallTree::StartForwarder(const proto::HostReference& forwarder,
                              std::span<const size_t> call_indexes) {
  proto::ForwardCallsRequest request;
  request.set_method(method_id_);
  request.set_shared_request(*shared_request_);
  std::vector<std::shared_ptr<TreeCall>> calls;
  for (const size_t index : call_indexes) {
    proto::ForwardCallsRequest::Call& call = *request.add_calls();
    *call.mutable_host() = hosts_[index];
    call.set_request(requests_[index]);
    calls.push_back(calls_[index]);
  }
  const auto on_reply = [calls](const proto::ForwardCallsReply& reply) {
    for (const proto::ForwardCallsReply::Outcome& outcome : reply.outcomes()) {
      if (outcome.call_index() >= calls.size()) continue;
      const absl::Status status(static_cast<absl::StatusCode>(outcome.code()), outcome.message());
      TreeCall& call = *calls[outcome.call_index()];
      // The coordinator may reach a host that the forwarder cannot.
      absl::IsUnavailable(status) ? call.CallDirectly() : call.FinishCall(status, outcome.reply());
    }
  };
  client_.StartForwardCalls(forwarder, request, deadline_, on_reply, [calls] {
    for (const std::shared_ptr<TreeCall>& call : calls) call->CallDirectly();
  });
}

absl::Status ForwardCalls(ChannelPool& channels, const proto::ForwardCallsRequest& request,
                          grpc::ServerContext& context,
                          grpc::ServerWriter<proto::ForwardCallsReply>& writer) {
  const TimePoint deadline = FromGrpcDeadline(context.raw_deadline());
  proto::ForwardCallsReply reply;
  TimePoint write_time = TimePoint::max();
  int pending_count = request.calls_size();
  ControlClient client(channels, request.header().fork_id(), request.header().epoch());

  std::vector<proto::HostReference> hosts;
  for (const auto& call : request.calls()) hosts.push_back(call.host());
  client.StartConnecting(hosts);
  for (int index = 0; index < request.calls_size(); ++index) {
    const auto on_finish = [&, index](const absl::Status& status, const std::string& call_reply) {
      proto::ForwardCallsReply::Outcome& outcome = *reply.add_outcomes();
      outcome.set_call_index(index);
      outcome.set_code(status.raw_code());
      outcome.set_message(std::string(status.message()));
      outcome.set_reply(call_reply);
      write_time = std::min(write_time, Clock::now() + kOutcomeBatchDuration);
      --pending_count;
    };
    FF_RETURN_IF_ERROR(
        StartForwardedCall(client, request, request.calls(index), deadline, on_finish));
  }
  while (pending_count > 0) {
    if (context.IsCancelled()) return absl::CancelledError();
    if (Clock::now() >= write_time) {
      writer.Write(std::exchange(reply, {}));
      write_time = TimePoint::max();
    }
    client.Poll(std::min(write_time, Clock::now() + kCancellationCheckInterval));
  }
  writer.WriteLast(reply, {});
  return absl::OkStatus();
}

}  // namespace flockfork
