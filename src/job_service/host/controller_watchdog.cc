#include "job_service/host/controller_watchdog.h"

#include "base/random.h"
#include "base/sleep.h"
#include "base/thread_start.h"
#include "cluster/member/member_rules.h"
#include "job_service/records/host_call.h"
#include "job_service/records/job_rules.h"
#include "job_service/records/peer_check.h"
#include "job_service/scheduling/job_scheduler.h"
#include "store/fork_store.h"
#include "store/image_catalog.h"

namespace flockfork {
namespace {

constexpr Duration kProbeInterval = 2s;
// Both limits outlast the lease of a host that is down. The count excludes a pause of this host.
constexpr Duration kPartitionTimeout = 8s;
constexpr int kMinFailedProbeCount = 2;
// A move discards the job's running tasks, so a job that is about to end stays.
constexpr Duration kDrainGracePeriod = 6s;

// Whether `fork` has unfinished clones, and none of them is on a host that is up.
bool AwaitsHostsForAllClones(const HostContext& context, const ForkState& fork) {
  if (fork.record.phase() != proto::ForkRecord::COMMITTED) return false;
  bool has_unfinished_clone = false;
  for (const proto::MemberRecord& clone : std::span(fork.members).subspan(1)) {
    if (clone.state() != proto::MemberRecord::RUNNING) continue;
    const auto host = context.hosts.FindLiveHost(clone.host().name(), GetEtcdDeadline());
    if (host.ok() && IsSameHost(*host, clone.host())) return false;
    has_unfinished_clone = true;
  }
  return has_unfinished_clone;
}

}  // namespace

ControllerWatchdog::ControllerWatchdog(const HostContext& context, proto::JobRecord record)
    : context_(context), record_(std::move(record)) {
  const absl::Status status = TryStartThread(
      [this] { thread_ = std::jthread(std::bind_front(&ControllerWatchdog::RunProbes, this)); });
  const absl::MutexLock lock(&mutex_);
  error_.Update(status);
}

absl::Status ControllerWatchdog::CheckController(const proto::JobUpdate& update) {
  const absl::MutexLock lock(&mutex_);
  fork_id_ = update.fork_id();
  has_started_ = update.started_unix_us() != 0;
  is_committing_ = update.artifacts().is_committing();
  if (stall_reason_.empty()) stall_start_time_ = Clock::now() - kStallReportSeconds * 1s;
  stall_reason_ = update.stall_reason();
  return error_;
}

void ControllerWatchdog::RunProbes(const std::stop_token& stop_token) {
  absl::Status error;
  TimePoint first_failure_time;
  for (int failure_count = 0; error.ok() && SleepUnlessStopped(kProbeInterval, stop_token);) {
    if (failure_count == 0) first_failure_time = Clock::now();
    const absl::Status status = CheckNetwork();
    failure_count = status.ok() ? 0 : failure_count + 1;
    const bool is_partitioned = failure_count >= kMinFailedProbeCount &&
                                Clock::now() >= first_failure_time + kPartitionTimeout;
    error = is_partitioned ? absl::UnavailableError(status.message()) : CheckStall(stop_token);
    if (error.ok()) error = CheckCloneHosts();
    if (error.ok()) error = CheckDrains();
  }
  const absl::MutexLock lock(&mutex_);
  error_.Update(error);
}

// The pool replaces a launching host that has lost its lease, but not one that only this host's
// peers and clones cannot reach.
absl::Status ControllerWatchdog::CheckNetwork() {
  if (record_.has_ending_state() || !context_.registry.HasLease()) return absl::OkStatus();
  FF_RETURN_IF_ERROR(CheckPeers(context_));
  const std::string fork_id = GetForkId();
  if (!fork_id.empty() && fork_id != launched_fork_id_) {
    const auto fork =
        ForkStore(context_.etcd).ReadMember(fork_id, /*member_id=*/0, GetEtcdDeadline());
    if (!fork.ok()) return absl::OkStatus();
    launched_fork_id_ = fork_id;
    launch_host_ = fork->record.parent_host();
  }
  const auto host = context_.hosts.FindLiveHost(launch_host_.name(), GetEtcdDeadline());
  if (!host.ok() || host->incarnation() != launch_host_.incarnation()) return absl::OkStatus();
  return AddContext(PingHost(context_, *host), "no answer from the host that launched the image");
}

// An elastic fork waits for hosts without limit, although the controller itself can be the
// obstacle.
std::string ControllerWatchdog::FindReasonToRelaunch() {
  const auto hosts = context_.hosts.GetLiveHosts(GetEtcdDeadline());
  if (record_.has_ending_state() || !hosts.ok()) return "";
  const std::vector<const proto::HostRecord*> usable_hosts = FilterUsableHosts(record_, *hosts);
  const auto is_this_host_draining = [this](const proto::HostRecord& host) {
    return host.is_draining() && host.host().name() == context_.GetHostName();
  };
  // That drain waits for the controller.
  if (usable_hosts.empty() && std::ranges::any_of(*hosts, is_this_host_draining)) {
    return "each of the job's clone hosts is down or draining";
  }
  if (usable_hosts.size() == 1 && IsSameHost(usable_hosts[0]->host(), launch_host_) &&
      std::ranges::count(*hosts, false, &proto::HostRecord::is_draining) > 1) {
    return absl::StrFormat(
        "only %s can run the job's clones, and another host must launch its image",
        launch_host_.name());
  }
  return "";
}

absl::Status ControllerWatchdog::CheckCloneHosts() {
  const std::string reason = FindReasonToRelaunch();
  const TimePoint previous_time = std::exchange(relaunch_time_, TimePoint::max());
  if (reason.empty()) return absl::OkStatus();
  const auto fork = ForkStore(context_.etcd).ReadFork(GetForkId(), GetEtcdDeadline());
  if (!fork.ok()) return absl::OkStatus();
  if (fork->record.phase() == proto::ForkRecord::QUEUED)
    return absl::FailedPreconditionError(reason);
  if (!AwaitsHostsForAllClones(context_, *fork)) return absl::OkStatus();
  // The job keeps its work if a host returns soon.
  relaunch_time_ = std::min(previous_time, Clock::now() + kPartitionTimeout);
  return Clock::now() < relaunch_time_ ? absl::OkStatus() : absl::FailedPreconditionError(reason);
}

std::string ControllerWatchdog::FindReasonToMove() {
  const auto hosts = context_.hosts.GetLiveHosts(GetEtcdDeadline());
  if (record_.has_ending_state() || !hosts.ok()) return "";
  const auto has_drain_flag = [&](const std::string& name, bool is_draining) {
    return std::ranges::any_of(*hosts, [&](const proto::HostRecord& host) {
      return host.host().name() == name && host.is_draining() == is_draining;
    });
  };
  const bool is_this_host_draining = has_drain_flag(context_.GetHostName(), true);
  if (!is_this_host_draining && !has_drain_flag(launch_host_.name(), true)) return "";
  // The host that launches the image runs none of its clones.
  if (FilterUsableHosts(record_, *hosts).empty() ||
      std::ranges::count(*hosts, false, &proto::HostRecord::is_draining) < 2) {
    return "";
  }
  // Otherwise a draining host would launch it again.
  const auto image = ImageCatalog(context_.etcd).ReadEntry(record_.image_id(), GetEtcdDeadline());
  if (!image.ok() || image->record.parts().empty() ||
      std::ranges::none_of(image->record.parts(0).replica_hosts(),
                           [&](const std::string& name) { return has_drain_flag(name, false); })) {
    return "";
  }
  return is_this_host_draining
             ? absl::StrCat("its controller leaves the draining host ", context_.GetHostName())
             : absl::StrCat("its fork leaves the draining host ", launch_host_.name());
}

absl::Status ControllerWatchdog::CheckDrains() {
  const std::string reason = FindReasonToMove();
  const TimePoint previous_time = std::exchange(move_time_, TimePoint::max());
  if (reason.empty()) return absl::OkStatus();
  move_time_ = std::min(previous_time, Clock::now() + kDrainGracePeriod);
  const absl::MutexLock lock(&mutex_);
  const bool is_due = !is_committing_ && (!has_started_ || Clock::now() >= move_time_);
  return is_due ? absl::FailedPreconditionError(reason) : absl::OkStatus();
}

std::string ControllerWatchdog::GetForkId() {
  const absl::MutexLock lock(&mutex_);
  return fork_id_;
}

std::string ControllerWatchdog::GetStallReason() {
  const absl::MutexLock lock(&mutex_);
  const bool is_due =
      record_.has_ending_state() || Clock::now() >= stall_start_time_ + GetStallTimeout(record_);
  return is_due ? stall_reason_ : "";
}

// While the file server itself hangs, the controller waits for it and keeps its work.
absl::Status ControllerWatchdog::CheckStall(const std::stop_token& stop_token) {
  const std::string reason = GetStallReason();
  if (reason.empty()) return absl::OkStatus();
  if (record_.has_ending_state()) return absl::UnavailableError(reason);  // `kill` must return.
  const auto live_hosts = context_.hosts.GetLiveHosts(GetEtcdDeadline());
  if (!live_hosts.ok()) return absl::OkStatus();
  std::vector<const proto::HostRecord*> hosts = FilterUsableHosts(record_, *live_hosts);
  std::erase_if(hosts, [this](const proto::HostRecord* record) {
    return record->host().name() == context_.GetHostName();
  });
  if (hosts.empty()) return absl::OkStatus();
  const proto::HostReference& host = hosts[GenerateRandom<uint32_t>() % hosts.size()]->host();
  const auto reply =
      CallHost(context_, host, &proto::JobHosts::Stub::ProbeDirectories,
               MakeJobReference(record_.summary().job_id()), 2 * kDirectoryProbeTimeout);
  // The server can have returned during the probe.
  if (!reply.ok() || !SleepUnlessStopped(kProbeInterval, stop_token) || GetStallReason().empty()) {
    return absl::OkStatus();
  }
  return absl::DeadlineExceededError(absl::StrCat(reason, ", but answers on ", host.name()));
}

}  // namespace flockfork
