#include "cluster/launch/task_source_probe.h"

#include <thread>

#include "base/status.h"
#include "cluster/member/member_rules.h"
#include "store/host_directory.h"

namespace flockfork {
namespace {

constexpr Duration kCallInterval = 1s;
// For a host that has no lease and does not answer.
constexpr Duration kHostLossTimeout = 10s;

}  // namespace

absl::StatusOr<proto::TaskSource> FindTaskSource(const ClusterContext& context, uint64_t queue_id,
                                                 const std::string& host_name, TimePoint deadline) {
  proto::TaskSource source;
  source.set_queue_id(queue_id);
  *source.mutable_host() = context.this_host;
  if (source.queue_id() != 0 && host_name != context.this_host.name()) {
    // A healthy host is briefly down after its lease has expired, as when etcd's leader stalls.
    constexpr Duration kRetryInterval = 50ms;
    absl::StatusOr<proto::HostReference> host = context.hosts.FindLiveHost(host_name, deadline);
    while (absl::IsUnavailable(host.status()) && Clock::now() + kRetryInterval < deadline) {
      std::this_thread::sleep_for(kRetryInterval);
      host = context.hosts.FindLiveHost(host_name, deadline);
    }
    FF_ASSIGN_OR_RETURN(*source.mutable_host(), std::move(host));
  }
  return source;
}

TaskSourceProbe::TaskSourceProbe(const ClusterContext& context, const proto::ForkRecord& record,
                                 const proto::TaskSource& source)
    : hosts_(context.hosts),
      host_(source.host()),
      client_(context.channels, record.fork_id(), record.epoch()) {
  request_.set_queue_id(source.queue_id());
  request_.set_owner_uid(record.owner_uid());
}

absl::Status TaskSourceProbe::CheckSource(int64_t record_revision) {
  const TimePoint now = Clock::now();
  if (next_call_time_ == TimePoint::max()) client_.Poll(now);
  if (has_ended_) return absl::CancelledError(kTaskQueueEndedReason);
  const HostStatus status = hosts_.GetHostStatus(host_, record_revision);
  if (status == HostStatus::kUp) last_live_time_ = now;
  if (HasDaemonExited(status) || now - last_live_time_ > kHostLossTimeout) {
    return absl::CancelledError(absl::StrFormat("host %s of its task queue was lost: %s",
                                                host_.name(), DescribeHostStatus(status)));
  }
  if (now < next_call_time_) return absl::OkStatus();
  next_call_time_ = TimePoint::max();
  client_.StartCall(host_, &ControlClient::Stub::AsyncReadTaskDemand, request_,
                    now + kHostLossTimeout / 2,
                    [this](const absl::Status& call_status, const proto::TaskDemand& demand) {
                      if (call_status.ok()) last_live_time_ = Clock::now();
                      has_ended_ = demand.has_ended();
                      next_call_time_ = Clock::now() + kCallInterval;
                    });
  return absl::OkStatus();
}

}  // namespace flockfork
