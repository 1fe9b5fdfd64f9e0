#include "admin/live_usage.h"

#include <absl/functional/function_ref.h>

#include <atomic>

#include "base/parallel.h"
#include "cluster/member/member_rules.h"
#include "proto/control.grpc.pb.h"
#include "rpc/status.h"

namespace flockfork {
namespace {

constexpr Duration kTimeout = 1s;
constexpr size_t kConcurrentCallCount = 16;

// Calls `handle_reply` concurrently, with a clone's ID and its host's reply.
void QueryCloneHosts(ChannelPool& channels, uint32_t max_clone_count, const ForkState& fork,
                     absl::FunctionRef<void(uint32_t, const proto::MemberRecord&)> handle_reply) {
  std::vector<uint32_t> clone_ids;
  for (uint32_t id = 1; id < fork.members.size() && clone_ids.size() < max_clone_count; ++id) {
    if (fork.members[id].has_host() && !fork.members[id].has_exited()) clone_ids.push_back(id);
  }
  const TimePoint deadline = Clock::now() + kTimeout;
  RunInParallel(clone_ids.size(), kConcurrentCallCount, [&](size_t index) {
    const proto::MemberRecord& clone = fork.members[clone_ids[index]];
    proto::ReadLiveUsageRequest request;
    request.set_fork_id(fork.record.fork_id());
    request.mutable_clone()->set_member_id(clone_ids[index]);
    request.mutable_clone()->set_attempt(clone.attempt());
    grpc::ClientContext context;
    SetDeadline(context, deadline);
    proto::MemberRecord reply;
    proto::Control::Stub stub(channels.GetChannel(clone.host()));
    if (stub.ReadLiveUsage(&context, request, &reply).ok()) handle_reply(clone_ids[index], reply);
  });
}

}  // namespace

void AddLiveUsage(ChannelPool& channels, uint32_t max_clone_count, ForkState& fork) {
  QueryCloneHosts(channels, max_clone_count, fork, [&](uint32_t clone_id, const auto& reply) {
    *fork.members[clone_id].mutable_paging() = reply.paging();
    *fork.members[clone_id].mutable_usage() = reply.usage();
  });
}

bool HasHostWithNestedFork(ChannelPool& channels, const ForkState& fork) {
  std::atomic<bool> has_nested_fork = false;
  QueryCloneHosts(channels, UINT32_MAX, fork, [&](uint32_t /*clone_id*/, const auto& reply) {
    if (IsServingNestedFork(reply)) has_nested_fork = true;
  });
  return has_nested_fork;
}

}  // namespace flockfork
