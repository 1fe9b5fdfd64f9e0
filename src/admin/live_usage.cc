#include "admin/live_usage.h"

#include "base/parallel.h"
#include "proto/control.grpc.pb.h"
#include "rpc/status.h"

namespace flockfork {
namespace {

constexpr Duration kTimeout = 1s;
constexpr size_t kConcurrentCallCount = 16;

}  // namespace

void AddLiveUsage(ChannelPool& channels, uint32_t max_clone_count, ForkState& fork) {
  std::vector<uint32_t> clone_ids;
  for (uint32_t id = 1; id < fork.members.size() && clone_ids.size() < max_clone_count; ++id) {
    if (fork.members[id].has_host() && !fork.members[id].has_exited()) clone_ids.push_back(id);
  }
  const TimePoint deadline = Clock::now() + kTimeout;
  RunInParallel(clone_ids.size(), kConcurrentCallCount, [&](size_t index) {
    proto::MemberRecord& clone = fork.members[clone_ids[index]];
    proto::ReadLiveUsageRequest request;
    request.set_fork_id(fork.record.fork_id());
    request.mutable_clone()->set_member_id(clone_ids[index]);
    request.mutable_clone()->set_attempt(clone.attempt());
    grpc::ClientContext context;
    SetDeadline(context, deadline);
    proto::MemberRecord reply;
    proto::Control::Stub stub(channels.GetChannel(clone.host()));
    if (stub.ReadLiveUsage(&context, request, &reply).ok()) {
      *clone.mutable_paging() = reply.paging();
      *clone.mutable_usage() = reply.usage();
    }
  });
}

}  // namespace flockfork
