#include "cluster/coordinator/pool_coordinator_io.h"

#include <spdlog/spdlog.h>

#include "base/status.h"
#include "cluster/member/member_rules.h"
#include "cluster/member/task_outcome_check.h"
#include "cluster/placement/parent_history.h"
#include "cluster/provisioning/clone_provisioner.h"
#include "config/daemon_config.h"
#include "metrics/metrics.h"
#include "store/fork_store.h"
#include "store/host_directory.h"
#include "store/host_registry.h"

namespace flockfork {
namespace {

using Stub = ControlClient::Stub;

constexpr Duration kReadTimeout = 1s;
constexpr Duration kTakeoverWriteTimeout = 1s;

}  // namespace

PoolCoordinatorIo::PoolCoordinatorIo(const ClusterContext& context, const std::string& fork_id,
                                     std::shared_ptr<const ForkImage> image,
                                     std::shared_ptr<ForkView> view)
    : context_(context),
      fork_id_(fork_id),
      image_(std::move(image)),
      view_(std::move(view)),
      client_(context.channels, fork_id, /*epoch=*/0) {}

PoolCoordinatorIo::~PoolCoordinatorIo() { ResetOperations(/*epoch=*/0); }

void PoolCoordinatorIo::ResetOperations(uint64_t epoch) {
  std::exchange(stop_source_, {}).request_stop();
  FinishRestart(/*unused_hosts=*/{});  // A successor can still release the restored clones.
  ticket_.reset();
  restart_ticket_.reset();
  tree_calls_.clear();
  client_.CancelCalls();
  client_.SetEpoch(epoch);
}

void PoolCoordinatorIo::WaitForEvents(TimePoint deadline) {
  // At least once, so that no response that has arrived is taken for a timeout.
  do {
    client_.Poll(is_poll_requested_ ? Clock::now() : deadline);
  } while (!is_poll_requested_.exchange(false) && Clock::now() < deadline);

  std::vector<std::function<void()>> events;
  {
    const absl::MutexLock lock(&mutex_);
    events.swap(worker_events_);
  }
  for (const auto& run_event : events) run_event();
}

void PoolCoordinatorIo::RequestPoll() {
  if (!is_poll_requested_.exchange(true)) client_.InterruptPoll();
}

template <typename Result>
std::function<void(Result)> PoolCoordinatorIo::MakeWorkerCallback(Callback<Result> on_finish) {
  return [this, on_finish = std::move(on_finish), token = stop_source_.get_token()](Result result) {
    {
      const absl::MutexLock lock(&mutex_);
      worker_events_.push_back([on_finish, token, result = std::move(result)] {
        if (!token.stop_requested()) on_finish(result, Clock::now());
      });
    }
    RequestPoll();
  };
}

template <typename Result, typename Operation>
void PoolCoordinatorIo::RunOnWorker(Operation operation, Callback<Result> on_finish) {
  StartWorker([operation = std::move(operation), report_result = MakeWorkerCallback(std::move(
                                                     on_finish))] { report_result(operation()); });
}

void PoolCoordinatorIo::StartWorker(std::function<void()> run) {
  std::erase_if(workers_, [](const std::future<void>& worker) {
    return worker.wait_for(0s) == std::future_status::ready;
  });
  workers_.push_back(std::async(std::launch::async, [run = std::move(run)]() noexcept { run(); }));
}

ControlClient::Callback<proto::EmptyReply> PoolCoordinatorIo::MakeCallCallback(
    StatusCallback on_finish, bool polls_after_success) {
  return [this, on_finish = std::move(on_finish), polls_after_success](const absl::Status& status,
                                                                       const proto::EmptyReply&) {
    on_finish(status, Clock::now());
    if (polls_after_success || !status.ok()) is_poll_requested_ = true;
  };
}

HostStatus PoolCoordinatorIo::GetHostStatus(const proto::HostReference& host,
                                            int64_t min_revision) {
  return context_.hosts.GetHostStatus(host, min_revision);
}

bool PoolCoordinatorIo::HasLease() const { return context_.registry.HasLease(); }

TimePoint PoolCoordinatorIo::GetLastElectionTime() const {
  return context_.registry.GetLastElectionTime();
}

void PoolCoordinatorIo::ReleaseClones(const proto::ReleaseCloneRequest& shared_request,
                                      std::vector<ReleaseCall> calls, TimePoint deadline) {
  CallTree tree(client_, context_.config.min_tree_clone_count, deadline);
  for (ReleaseCall& call : calls) {
    auto tree_call =
        tree.AddCall(call.host, kReleaseClone, call.request,
                     MakeCallCallback(std::move(call.on_finish), /*polls_after_success=*/true));
    if (calls.size() > 1) tree_calls_.push_back(std::move(tree_call));
  }
  tree.Start(shared_request);
}

void PoolCoordinatorIo::BypassForwarders() {
  for (const auto& call : std::exchange(tree_calls_, {})) call->CallDirectly();
}

// A Poll for each response would make the cost of a round of heartbeats quadratic.
void PoolCoordinatorIo::SendHeartbeat(const proto::HostReference& host,
                                      proto::HeartbeatRequest request, TimePoint deadline,
                                      StatusCallback on_finish) {
  client_.StartCall(host, &Stub::AsyncSendHeartbeat, request, deadline,
                    MakeCallCallback(std::move(on_finish), /*polls_after_success=*/false));
}

void PoolCoordinatorIo::PingHost(const proto::HostReference& host, TimePoint deadline,
                                 StatusCallback on_finish) {
  proto::PingRequest request;
  client_.StartCall(host, &Stub::AsyncPing, request, deadline,
                    MakeCallCallback(std::move(on_finish), /*polls_after_success=*/false));
}

void PoolCoordinatorIo::PrepareStandby(const proto::HostReference& host, proto::PageGroup group,
                                       TimePoint deadline, StatusCallback on_finish) {
  proto::PrepareStandbyRequest request;
  *request.mutable_generation() = image_->spec;
  *request.mutable_group() = std::move(group);
  const auto log_and_finish = [this, host, on_finish = std::move(on_finish)](
                                  const absl::Status& status, TimePoint now) {
    if (status.ok()) {
      context_.parent_history.AddHosts(image_->spec.image_id(), {&host, 1});
    } else {
      spdlog::info("fork_id={} host={} cannot be the standby: {}", fork_id_, host.name(),
                   status.ToString());
    }
    on_finish(status, now);
  };
  client_.StartCall(host, &Stub::AsyncPrepareStandby, request, deadline,
                    MakeCallCallback(log_and_finish, /*polls_after_success=*/true));
}

void PoolCoordinatorIo::ReadTaskDemand(proto::ReadTaskDemandRequest request, TimePoint deadline,
                                       Callback<proto::TaskDemand> on_finish) {
  const proto::TaskSource& source = image_->spec.task_source();
  request.set_queue_id(source.queue_id());
  request.set_owner_uid(image_->spec.owner_uid());
  const auto on_reply = [this, &source, on_finish = std::move(on_finish)](
                            const absl::Status& status, proto::TaskDemand demand) {
    if (!status.ok() &&
        HasDaemonExited(GetHostStatus(source.host(), view_->GetState()->record_revision))) {
      demand.set_has_ended(true);
    }
    on_finish(demand, Clock::now());
    is_poll_requested_ = true;
  };
  client_.StartCall(source.host(), &Stub::AsyncReadTaskDemand, request, deadline, on_reply);
}

void PoolCoordinatorIo::RequestHosts(const PlacementRequest& placement, uint32_t host_count,
                                     uint32_t failed_start_count) {
  if (host_count == 0) return ticket_.reset();
  QueueRequest request{.fork_id = fork_id_,
                       .owner_uid = image_->spec.owner_uid(),
                       .max_clone_count = host_count,
                       .placement = placement,
                       .failed_start_count = failed_start_count};
  if (failed_start_count > 0) {
    const absl::MutexLock lock(&mutex_);
    request.refusing_hosts = refusing_hosts_;
  }
  ticket_ = context_.queue.EnqueueRequest(request, [this] { RequestPoll(); });
}

std::optional<proto::HostGrant> PoolCoordinatorIo::GetGrant() const {
  return ticket_ != nullptr ? ticket_->GetGrant() : std::nullopt;
}

void PoolCoordinatorIo::SetWaitingRestart(const PlacementRequest* placement) {
  if (placement == nullptr) return restart_ticket_.reset();
  if (restart_ticket_ != nullptr) return;
  restart_ticket_ = context_.queue.EnqueueRequest({.fork_id = fork_id_,
                                                   .owner_uid = image_->spec.owner_uid(),
                                                   .max_clone_count = 0,
                                                   .placement = *placement},
                                                  [] {});
}

void PoolCoordinatorIo::CheckForOtherWaiters(Callback<absl::StatusOr<bool>> on_finish) {
  RunOnWorker(
      [this] { return context_.queue.HasOtherWaiters(fork_id_, Clock::now() + kReadTimeout); },
      std::move(on_finish));
}

uint32_t PoolCoordinatorIo::CountUsableHosts(const PlacementRequest& request) {
  const auto hosts = context_.hosts.GetLiveHosts(/*deadline=*/Clock::now());
  return hosts.ok() ? RankHosts(*hosts, /*usage=*/{}, request).candidates.size() : UINT32_MAX;
}

void PoolCoordinatorIo::RankLiveHosts(PlacementRequest request,
                                      Callback<absl::StatusOr<Placement>> on_finish) {
  auto rank_hosts = [this, request = std::move(request)] {
    return PlaceOnLiveHosts(context_, request, Clock::now() + kReadTimeout);
  };
  RunOnWorker(std::move(rank_hosts), std::move(on_finish));
}

void PoolCoordinatorIo::StartRestart(RestartRequest request,
                                     Callback<absl::StatusOr<HostList>> on_finish) {
  const ProvisioningRequest provisioning{
      .fork_id = fork_id_,
      .epoch = client_.GetEpoch(),
      .clone_count = request.clone_count,
      .min_clone_count = 1,
      .memory_bytes = image_->spec.memory_bytes(),
      .placement = request.placement,
      .grant = request.grant,
      .deadline = request.deadline,
      .owner_uid = image_->spec.owner_uid(),
      .is_cancelled = [token = stop_source_.get_token()] { return token.stop_requested(); }};
  StartWorker([this, provisioning, request = std::move(request),
               unused_hosts = unused_hosts_.emplace().get_future().share(),
               report_result = MakeWorkerCallback(std::move(on_finish))] {
    CloneProvisioner provisioner(context_, provisioning);
    const auto hosts = provisioner.RestoreClones(*image_, request.group, request.known_revision);
    {
      const absl::MutexLock lock(&mutex_);
      refusing_hosts_ = provisioner.ListRefusingHosts();
    }
    if (absl::IsResourceExhausted(hosts.status()) && provisioner.GetSelector().HasOnlyFailures()) {
      return report_result(absl::FailedPreconditionError(hosts.status().message()));
    }
    report_result(hosts);
    for (const proto::HostReference& host : hosts.value_or(HostList())) {
      if (std::ranges::none_of(unused_hosts.get(), std::bind_front(IsSameHost, host))) {
        provisioner.KeepReservation(host);
      }
    }
  });
}

void PoolCoordinatorIo::FinishRestart(HostList unused_hosts) {
  if (unused_hosts_) unused_hosts_->set_value(std::move(unused_hosts));
  unused_hosts_.reset();
}

void PoolCoordinatorIo::WriteMember(const ForkState& state, MemberWrite write,
                                    StatusCallback on_finish) {
  const int64_t member_revision = state.member_revisions[write.member_id];
  const bool may_decide_fork =
      MayLackTaskOutcome(state.record) && MayFailFork(state, write.member_id, write.member);
  auto write_member = [this, member_revision, record_revision = state.record_revision,
                       record = may_decide_fork ? std::optional(state.record) : std::nullopt,
                       write = std::move(write)]() -> absl::Status {
    auto [member_id, member, end_reason] = write;
    if (record)
      member.set_is_task_outcome_unconfirmed(!ConfirmTaskOutcome(context_.channels, *record));
    ForkState written;
    written.members.resize(member_id + 1);
    written.member_revisions.resize(member_id + 1);
    written.members.back() = member;
    FF_ASSIGN_OR_RETURN(written.member_revisions.back(),
                        context_.forks.WriteMember(fork_id_, member_id, member, member_revision,
                                                   record_revision, GetStoreDeadline()));
    if (end_reason) {
      const uint32_t attempt = member.attempt() - (member.has_exited() ? 0 : 1);
      spdlog::warn("fork_id={} member_id={} attempt={} is fenced: {}", fork_id_, member_id, attempt,
                   *end_reason);
    } else {
      if (!member.is_suspended()) GetMetrics().clone_restarts.Increment();
      spdlog::info("fork_id={} clone_id={} attempt={} restarts on host={}", fork_id_, member_id,
                   member.attempt(), member.host().name());
    }
    view_->ApplyMembers(written);
    return absl::OkStatus();
  };
  RunOnWorker(std::move(write_member), std::move(on_finish));
}

void PoolCoordinatorIo::WriteRecord(const ForkState& state, proto::ForkRecord record,
                                    StatusCallback on_finish) {
  const bool is_start_new = state.record.start_us() == 0 && record.start_us() > 0;
  const int added_count = record.clone_hosts_size() - state.record.clone_hosts_size();
  auto write_record = [this, is_start_new, added_count, state,
                       record = std::move(record)]() -> absl::Status {
    FF_RETURN_IF_ERROR(context_.forks.ReplaceRecord(state, record, GetStoreDeadline()));
    if (added_count > 0) {
      spdlog::info("fork_id={} grows by {} to clone_count={}", fork_id_, added_count,
                   record.clone_hosts_size());
    }
    if (is_start_new) {
      GetMetrics().start_latency_seconds.Observe(static_cast<double>(record.start_us()) / 1e6);
    }
    return absl::OkStatus();
  };
  RunOnWorker(std::move(write_record), std::move(on_finish));
}

void PoolCoordinatorIo::WriteOccupiedHosts(const ForkState& state,
                                           std::vector<std::string> host_names,
                                           StatusCallback on_finish) {
  auto write_hosts = [this, state, host_names = std::move(host_names)] {
    return context_.forks.WriteOccupiedHosts(state, host_names, GetStoreDeadline());
  };
  RunOnWorker(std::move(write_hosts), std::move(on_finish));
}

void PoolCoordinatorIo::WriteTakeover(const ForkState& state, proto::ForkRecord record,
                                      StatusCallback on_finish) {
  last_takeover_epoch_ = record.epoch();
  view_->RequestWatch();  // It also reports the effect of a write whose outcome is unknown.
  auto write_takeover = [this, previous_name = state.record.coordinator().name(),
                         revision = state.record_revision,
                         record = std::move(record)]() -> absl::Status {
    const int64_t lease_id = context_.registry.GetLeaseId();
    const TimePoint deadline = Clock::now() + kTakeoverWriteTimeout;
    FF_RETURN_IF_ERROR(context_.forks.WriteRecord(record, revision, lease_id, deadline).status());
    GetMetrics().coordinator_takeovers.Increment();
    spdlog::warn("fork_id={} epoch={} this host takes over from host={}", fork_id_, record.epoch(),
                 previous_name);
    return absl::OkStatus();
  };
  RunOnWorker(std::move(write_takeover), std::move(on_finish));
}

}  // namespace flockfork
