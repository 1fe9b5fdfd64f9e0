#include "cluster/launch/fork_launch.h"

#include <spdlog/spdlog.h>

#include <future>
#include <thread>

#include "base/random.h"
#include "base/status.h"
#include "base/thread_start.h"
#include "checkpoint/delta/page_origins.h"
#include "checkpoint/threads/parent_pause.h"
#include "cluster/guest_error.h"
#include "cluster/launch/fork_record.h"
#include "cluster/launch/nested_capture.h"
#include "cluster/launch/parent_history.h"
#include "config/daemon_config.h"
#include "metrics/metrics.h"
#include "process/platform.h"
#include "store/host_directory.h"
#include "store/host_registry.h"
#include "store/store_quota.h"

namespace flockfork {
namespace {

constexpr Duration kAbortTimeout = 1s;

template <size_t kSize>
std::string GenerateRandomBytes() {
  const auto bytes = GenerateRandom<std::array<char, kSize>>();
  return {bytes.begin(), bytes.end()};
}

// Returns the size of the pages that equal those of the previous generation.
uint64_t CountUnchangedBytes(const proto::ImageDelta& delta) {
  if (delta.bases().empty()) return 0;
  uint64_t page_count = 0;
  for (const auto& run : delta.bases(0).equal_runs()) page_count += run.page_count();
  return page_count * kPageSize;
}

absl::StatusOr<proto::TaskSource> FindTaskSource(const ClusterContext& context,
                                                 const guest_protocol::ForkArguments& arguments,
                                                 TimePoint deadline) {
  proto::TaskSource source;
  source.set_queue_id(arguments.task_queue_id);
  *source.mutable_host() = context.this_host;
  const std::string host_name = arguments.task_host_name;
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

// Excludes a creating write that is still in flight.
absl::Status CreateAbortedRecord(ForkStore& forks, proto::ForkRecord record,
                                 const std::string& reason) {
  record.set_phase(proto::ForkRecord::ABORTED);
  record.set_abort_reason(reason);
  record.set_finished_unix_us(GetUnixMicroseconds());
  return forks
      .WriteRecord(record, /*expected_revision=*/0, /*lease_id=*/0, Clock::now() + kAbortTimeout)
      .status();
}

}  // namespace

ForkLaunch::ForkLaunch(const ClusterContext& context, ForkTable& table, const GuestProcess& guest,
                       ForkRequest request)
    : context_(context),
      table_(table),
      guest_(guest),
      request_(std::move(request)),
      timeout_(std::chrono::milliseconds(request_.arguments.timeout_ms)),
      deadline_(call_time_ + timeout_),
      generation_id_(GenerateRandomBytes<sizeof GenerationSecret::id>()),
      record_(MakeForkRecord(request_, guest, context.this_host)) {}

void ForkLaunch::LaunchFork(const GuestChannel& channel) {
  is_abandoned_ = channel.is_abandoned;
  const absl::Status status = RunSequence(channel);
  if (!status.ok()) AbortFork(status, channel);
}

absl::Status ForkLaunch::RunSequence(const GuestChannel& channel) {
  // 1. Capture the guest. Meanwhile, place the clones, create the record and reserve the hosts.
  // The capture starts whatever else fails, because the guest's agent waits for it.
  const absl::Status inspection = InspectGuest();
  const auto capture_guest = [this, &channel] { return CaptureGuest(channel.fd); };
  std::future<absl::StatusOr<std::unique_ptr<Snapshot>>> capture;
  if (absl::Status status =
          TryStartThread([&] { capture = std::async(std::launch::async, capture_guest); });
      !status.ok()) {
    capture_guest().IgnoreError();
    return status;
  }
  FF_RETURN_IF_ERROR(inspection);
  FF_ASSIGN_OR_RETURN(const auto preferred_hosts, PlaceClones());
  RecordStep("placed");
  const absl::Status placement = provisioner_->GetSelector().GetPlacementError();
  const auto reserve_hosts = [this] {
    absl::Status status = provisioner_->ReserveHosts();
    RecordStep("reserved");
    return status;
  };
  std::future<absl::Status> reservation;
  FF_RETURN_IF_ERROR(
      TryStartThread([&] { reservation = std::async(std::launch::async, reserve_hosts); }));
  const absl::Status creation = CreateRecord(preferred_hosts, placement.ok());
  FF_ASSIGN_OR_RETURN(snapshot_, capture.get());
  FF_RETURN_IF_ERROR(creation);
  FF_RETURN_IF_ERROR(placement);
  FF_ASSIGN_OR_RETURN(task_source_, FindTaskSource(context_, request_.arguments, deadline_));
  if (record_.is_elastic()) {
    FF_RETURN_IF_ERROR(channel.announce_commit());
    AttachParent();
    ReturnToParent(channel);
  }
  const absl::Status reservation_status = reservation.get();
  origins_ = snapshot_->GetOrigins();  // The reserving thread calls CheckCancellation.
  // Pages that the guest has mapped but not read are missing from the estimate.
  const uint64_t image_bytes = CountImageBytes(snapshot_->GetDescriptor().layout());
  record_.set_image_bytes(std::max(memory_bytes_, image_bytes));
  FF_RETURN_IF_ERROR(provisioner_->UpdateImageSize(image_bytes));
  if (!reservation_status.ok()) FF_RETURN_IF_ERROR(WaitForAdmission(reservation_status));

  proto::PageGroup group;
  *group.mutable_servers() = record_.memory_servers();
  FF_RETURN_IF_ERROR(OpenImage(group));
  RecordStep("captured");
  absl::StatusOr<ForkState> state;
  while (!(state = StartClones(channel, group)).ok()) {
    FF_RETURN_IF_ERROR(WaitForAdmission(state.status()));
  }
  grant_waiter_.reset();
  origins_.reset();

  // 4. Start the coordinator, whose first step releases the clones.
  if (!has_returned_) AttachParent();
  StartCoordinator(*std::move(state));
  if (!has_returned_) ReturnToParent(channel);
  return absl::OkStatus();
}

absl::Status ForkLaunch::InspectGuest() {
  enclosing_attempt_ = table_.FindEnclosingAttempt(guest_);
  FF_ASSIGN_OR_RETURN(const GuestSummary summary, guest_.ReadSummary());
  FF_ASSIGN_OR_RETURN(*record_.mutable_parent_start_id(), guest_.ReadStartId());
  record_.set_command(summary.command);
  memory_bytes_ = summary.memory_bytes;
  record_.set_image_bytes(memory_bytes_);  // An estimate until the capture has ended.
  affinity_key_ = ComputeAffinityKey(guest_.uid, summary);
  const std::shared_ptr<CloneAttempt> owning_attempt = table_.FindOwningAttempt(guest_);
  if (owning_attempt == nullptr) return absl::OkStatus();
  const SharedForkState enclosing_fork = owning_attempt->GetMember()->GetView().GetState();
  return InheritCloneHosts(enclosing_fork->record.requirements(), *record_.mutable_requirements());
}

absl::StatusOr<std::unique_ptr<Snapshot>> ForkLaunch::CaptureGuest(int connection_fd) {
  const bool captures_child = (request_.arguments.flags & guest_protocol::kCallingThread) != 0;
  std::optional<ParentPause> parent_pause;
  if (captures_child) {
    parent_pause.emplace(guest_, static_cast<pid_t>(request_.arguments.calling_tid),
                         request_.arguments.query_trampoline_address,
                         (request_.arguments.flags & guest_protocol::kDetachDescriptors) != 0,
                         deadline_);
  }
  const absl::StatusOr<GuestProcess> process =
      captures_child ? guest_.IdentifyChild(connection_fd, deadline_) : guest_;
  has_capture_failed_ = !process.ok();
  FF_RETURN_IF_ERROR(process.status());
  CaptureRequest request{.connection_fd = connection_fd,
                         .guest = *process,
                         .scratch_ranges = request_.scratch_ranges,
                         .prefetch_ranges = request_.prefetch_ranges,
                         .deadline = deadline_,
                         .trusts_file_timestamps = context_.config.trusts_file_timestamps};
  if (captures_child) {
    request.parent_pid = guest_.pid;
    request.parent_offsets = parent_pause->GetInitialOffsets();
  }
  request.detaches_descriptors =
      (request_.arguments.flags & guest_protocol::kDetachDescriptors) != 0;
  request.detaches_shared_state = request.detaches_descriptors && captures_child;
  request.stdout_is_result = record_.stdout_is_result();
  request.snapshot_exit_error = MakeGuestError(ECONNRESET, kSnapshotLossReason);
  if (enclosing_attempt_ != nullptr) {
    namespace_hold_ = enclosing_attempt_->HoldNamespace();
    DescribeEnclosingAttempt(enclosing_attempt_, request);
  }
  auto snapshot = Snapshot::Capture(request);
  absl::Status liveness = guest_.CheckIsRunning();
  if (snapshot.ok()) liveness.Update(process->CheckIsRunning());
  if (snapshot.ok() && parent_pause.has_value()) liveness.Update(parent_pause->ResumeThreads());
  if (enclosing_attempt_ != nullptr) {
    liveness.Update(enclosing_attempt_->GetProcess().VerifyInheritedState());
  }
  if (!liveness.ok()) snapshot = std::move(liveness);
  has_capture_failed_ = !snapshot.ok();
  if (snapshot.ok()) {
    const TimePoint start_time = Clock::now();
    delta_ = context_.parent_history.AddGeneration(guest_, generation_id_,
                                                   (*snapshot)->GetOrigins(), deadline_);
    delta_duration_ = Clock::now() - start_time;
  } else if (absl::IsResourceExhausted(snapshot.status())) {
    // The retained snapshot counts against the guest's limits.
    context_.parent_history.RemoveParent(guest_);
  } else if (absl::IsDeadlineExceeded(snapshot.status())) {
    return absl::DeadlineExceededError(
        absl::StrCat(snapshot.status().message(), "; raise timeout_ms"));
  }
  return snapshot;
}

absl::StatusOr<std::vector<proto::HostReference>> ForkLaunch::PlaceClones() {
  PlacementRequest placement = MakePlacementRequest(record_);
  placement.affinity_key = affinity_key_;
  placement.recent_hosts = context_.parent_history.ListRecentHosts(guest_);
  FF_ASSIGN_OR_RETURN(placement.platform, GetGuestPlatform(guest_.pid));
  // A drain lets running clones finish, which can include their own forks.
  placement.is_refused_while_draining =
      enclosing_attempt_ == nullptr &&
      (request_.arguments.flags & guest_protocol::kIgnoreDrain) == 0;
  // The drain of a clone's own host waits for that clone.
  const bool waits_for_draining_hosts = enclosing_attempt_ == nullptr;
  provisioner_.emplace(
      context_, ProvisioningRequest{.fork_id = GetForkId(),
                                    .epoch = record_.epoch(),
                                    .clone_count = request_.arguments.clone_count,
                                    .min_clone_count = request_.arguments.min_clone_count,
                                    .memory_bytes = memory_bytes_,
                                    .placement = std::move(placement),
                                    .deadline = deadline_,
                                    .may_queue = true,
                                    .is_elastic = record_.is_elastic(),
                                    .waits_for_draining_hosts = waits_for_draining_hosts,
                                    .owner_uid = guest_.uid,
                                    .created_unix_us = record_.created_unix_us(),
                                    .is_cancelled = [this] {
                                      return !CheckCancellation().ok() || IsReservationOverdue();
                                    }});
  return provisioner_->PlaceClones();
}

absl::Status ForkLaunch::CreateRecord(std::span<const proto::HostReference> preferred_hosts,
                                      bool is_placed) {
  proto::ForkRecord record = record_;
  if (is_placed && preferred_hosts.empty()) {
    record.set_phase(proto::ForkRecord::QUEUED);
    queued_lease_id_ = context_.registry.GetLeaseId();
  }
  for (const auto& host : preferred_hosts) record.add_preferred_host_names(host.name());
  const absl::Status room = StoreQuota(context_.forks.GetEtcdClient()).CheckRoomForFork(deadline_);
  if (absl::IsResourceExhausted(room)) return MakeGuestError(ENOSPC, room.message());
  may_have_record_ = room.ok();
  const absl::StatusOr<int64_t> revision =
      room.ok() ? WriteRecord(record, /*expected_revision=*/0, deadline_) : room;
  if (!revision.ok()) {
    return MakeGuestError(
        ETIMEDOUT,
        absl::StrCat("recording the fork in etcd failed; check etcd with `flockfork doctor`: ",
                     revision.status().message()));
  }
  record_revision_ = *revision;
  return absl::OkStatus();
}

void ForkLaunch::AttachParent() {
  participant_ = table_.JoinFork(GetForkId());
  participant_->AttachParent(guest_, GetParentIdentity(record_));
}

void ForkLaunch::ReturnToParent(const GuestChannel& channel) {
  has_returned_ = true;
  channel.return_to_parent(GetParentIdentity(record_));
}

absl::StatusOr<ForkState> ForkLaunch::StartClones(const GuestChannel& channel,
                                                  const proto::PageGroup& group) {
  // 2. Restore the clones up to their wait for an ID.
  FF_ASSIGN_OR_RETURN(const auto hosts,
                      provisioner_->RestoreClones(*image_, group, record_revision_));
  RecordStep("restored");

  // 3. Assign the IDs, and commit the member list.
  if (!has_returned_) FF_RETURN_IF_ERROR(channel.announce_commit());
  return CommitMembers(hosts);
}

// Returns `failure`, the error of the last round, if no further round can help.
absl::Status ForkLaunch::WaitForAdmission(const absl::Status& failure) {
  if (!IsLaunching(record_)) return failure;
  FF_RETURN_IF_ERROR(CheckCancellation());
  if (image_ != nullptr && record_.is_elastic()) FF_RETURN_IF_ERROR(page_source_->GetDataLoss());
  const HostSelector& selector = provisioner_->GetSelector();
  if (record_.is_elastic() ? selector.HasPersistentFailures() : Clock::now() >= deadline_)
    return failure;
  provisioner_->CancelReservations();

  const TimePoint deadline = GetQueueDeadline();
  const auto check_wait = [&]() -> absl::Status {
    if (Clock::now() >= deadline) return DescribeQueueTimeout();
    RecordQueuedPhase(std::min(deadline, GetStoreDeadline()));
    if (source_probe_) FF_RETURN_IF_ERROR(source_probe_->CheckSource(record_revision_));
    return CheckCancellation();
  };
  if (!grant_waiter_) {
    grant_waiter_.emplace(context_, GetForkId());
    if (record_.is_elastic()) source_probe_.emplace(context_, record_, task_source_);
  } else {
    spdlog::info("fork_id={} returns to the queue after failed_start_us={}: {}", GetForkId(),
                 ToMicroseconds(Clock::now() - admission_time_), failure.ToString());
  }
  QueueRequest request = provisioner_->MakeQueueRequest(guest_.uid);
  request.is_nested = enclosing_attempt_ != nullptr;
  FF_ASSIGN_OR_RETURN(proto::HostGrant grant,
                      grant_waiter_->WaitForGrant(std::move(request), deadline, check_wait));
  admission_time_ = Clock::now();
  if (record_.is_elastic()) {
    // A restore that needs longer than timeout_ms would otherwise be repeated forever.
    const int factor = 1 << std::min<size_t>(selector.CountTimedOutRounds() / 2, 6);
    deadline_ =
        std::clamp(deadline, admission_time_ + timeout_, admission_time_ + factor * timeout_);
  }
  provisioner_->StartNextRound(std::move(grant), deadline_);
  return absl::OkStatus();
}

TimePoint ForkLaunch::GetQueueDeadline() const {
  if (!record_.is_elastic()) return deadline_;
  if (record_.queue_timeout_ms() == 0) return TimePoint::max();
  return call_time_ + std::chrono::milliseconds(record_.queue_timeout_ms());
}

// The wait for a host's answer counts as waiting in the queue. Even a timeout of 0 allows one try.
bool ForkLaunch::IsReservationOverdue() const {
  constexpr Duration kMinReservationTimeout = 2s;
  // A healthy host then answers only after its query of slurmctld.
  if (context_.config.requires_slurm_allocation) return false;
  return record_.is_elastic() &&
         Clock::now() >= std::max(GetQueueDeadline(), admission_time_ + kMinReservationTimeout) &&
         !provisioner_->GetSelector().HasReservedMinimum();
}

absl::Status ForkLaunch::DescribeQueueTimeout() const {
  const HostSelector& selector = provisioner_->GetSelector();
  if (!record_.is_elastic()) return selector.DescribeShortage();
  return absl::ResourceExhaustedError(
      absl::StrFormat("the queue timeout of %g s expired before min_clone_count=%d hosts were "
                      "free%s; add hosts or raise the queue timeout",
                      static_cast<double>(record_.queue_timeout_ms()) / 1e3,
                      record_.min_clone_count(), SummarizeRefusals(selector.ListRefusals())));
}

// Once for each lease, because the janitor aborts a record whose coordinator key has expired.
void ForkLaunch::RecordQueuedPhase(TimePoint deadline) {
  const int64_t lease_id = context_.registry.GetLeaseId();
  if (lease_id == queued_lease_id_) return;
  proto::ForkRecord record = record_;
  record.set_phase(proto::ForkRecord::QUEUED);
  if (const auto revision =
          context_.forks.WriteRecord(record, record_revision_, lease_id, deadline);
      revision.ok()) {
    record_revision_ = *revision;
    queued_lease_id_ = lease_id;
  } else if (const auto state = context_.forks.ReadFork(GetForkId(), deadline);
             state.ok() && IsLaunching(state->record)) {
    record_revision_ = state->record_revision;  // A write that timed out may have taken effect.
  }
}

absl::Status ForkLaunch::CheckCancellation() const {
  // In this order, because a guest closes the connection once its call has returned.
  if (has_capture_failed_ || (is_abandoned_() && !has_returned_))
    return absl::CancelledError("the fork was cancelled");
  if (origins_ && origins_->HasSnapshotExited())
    return MakeGuestError(ECONNRESET, kSnapshotLossReason);
  return grant_waiter_ ? grant_waiter_->CheckRecord() : absl::OkStatus();
}

absl::Status ForkLaunch::OpenImage(const proto::PageGroup& group) {
  const proto::Descriptor& descriptor = snapshot_->GetDescriptor();
  record_.set_pause_us(ToMicroseconds(snapshot_->GetPauseDuration()));
  record_.set_image_bytes(CountImageBytes(descriptor.layout()));

  proto::GenerationSpec spec;
  spec.set_generation_id(generation_id_);
  spec.set_generation_key(GenerateRandomBytes<sizeof GenerationSecret::key>());
  spec.set_serialized_descriptor(descriptor.SerializeAsString());
  spec.set_owner_uid(guest_.uid);
  *spec.mutable_task_source() = task_source_;
  spec.set_stdout_is_result(record_.stdout_is_result());
  // A clone that forks holds only the pages that it has fetched, and its clones may fetch more.
  spec.set_memory_bytes(std::max(memory_bytes_, record_.image_bytes()));
  spec.set_affinity_key(affinity_key_);
  spec.set_parent_key(DescribeActiveFork(record_).parent_key());
  *spec.mutable_requirements() = record_.requirements();
  *spec.mutable_delta() = std::move(delta_);
  record_.set_descriptor_bytes(spec.serialized_descriptor().size());

  auto page_source = std::make_shared<MonitoredPageSource>(std::move(snapshot_));
  page_source_ = page_source.get();
  const auto has_snapshot_exited = [origins = origins_] { return origins->HasSnapshotExited(); };
  FF_ASSIGN_OR_RETURN(image_, OpenForkImage(context_.pager, std::move(spec), group,
                                            std::move(page_source), has_snapshot_exited));
  return absl::OkStatus();
}

absl::StatusOr<ForkState> ForkLaunch::CommitMembers(std::span<const proto::HostReference> hosts) {
  proto::ForkRecord record = record_;
  *record.mutable_clone_hosts() = {hosts.begin(), hosts.end()};
  for (const proto::HostReference& host : hosts) {
    if (provisioner_->IsRestoreRepeated(host)) record.add_repeated_restore_host_names(host.name());
  }
  record.set_phase(proto::ForkRecord::COMMITTED);
  record.set_admitted_unix_us(record.created_unix_us() +
                              ToMicroseconds(admission_time_ - call_time_));
  const absl::StatusOr<int64_t> revision =
      WriteRecord(record, record_revision_, std::max(deadline_, Clock::now() + 1s));
  absl::StatusOr<ForkState> state =
      revision.ok() ? MakeInitialState(record, *revision) : ResolveCommit(revision.status());
  if (!state.ok()) return MakeGuestError(ETIMEDOUT, state.status().message());
  record_ = std::move(record);
  for (const proto::HostReference& host : hosts) provisioner_->KeepReservation(host);
  return state;
}

// Any write of the record excludes a commit that is in flight. An elastic fork then stays queued,
// and any other is aborted.
absl::StatusOr<ForkState> ForkLaunch::ResolveCommit(const absl::Status& failure) {
  const std::string reason = absl::StrCat("writing the member list failed: ", failure.message());
  absl::StatusOr<ForkState> state;
  if (record_.is_elastic()) {
    do {
      state = context_.forks.UpdateRecord(GetForkId(), IsLaunching, GetStoreDeadline());
    } while (absl::IsUnavailable(state.status()));
    if (state.ok() && IsLaunching(state->record)) {
      record_revision_ = state->record_revision;
      return absl::AbortedError(reason);
    }
  }
  record_.set_phase(proto::ForkRecord::ABORTED);
  do {
    state = ResolveFork(context_.forks, GetForkId(), reason, GetStoreDeadline());
  } while (absl::IsUnavailable(state.status()));
  return state;
}

void ForkLaunch::StartCoordinator(ForkState state) {
  std::exchange(participant_, nullptr)
      ->AdoptFork({std::move(state), image_, std::move(namespace_hold_), admission_time_});

  GetMetrics().forks_committed.Increment();
  GetMetrics().pause_seconds.Observe(static_cast<double>(record_.pause_us()) / 1e6);
  RecordStep("committed");
  spdlog::info(
      "fork_id={} committed clone_count={} uid={} image_bytes={} unchanged_bytes={} delta_us={} "
      "pause_us={}{}",
      GetForkId(), record_.clone_hosts_size(), guest_.uid, record_.image_bytes(),
      CountUnchangedBytes(image_->spec.delta()), ToMicroseconds(delta_duration_),
      record_.pause_us(), timeline_);
}

// A lease can expire while its host is healthy. The registry then obtains another within a second.
absl::StatusOr<int64_t> ForkLaunch::WriteRecord(const proto::ForkRecord& record,
                                                int64_t expected_revision,
                                                TimePoint deadline) const {
  while (true) {
    auto revision = context_.forks.WriteRecord(record, expected_revision,
                                               context_.registry.GetLeaseId(), deadline);
    if (!absl::IsFailedPrecondition(revision.status()) || Clock::now() >= deadline) return revision;
    std::this_thread::sleep_for(50ms);
  }
}

void ForkLaunch::RecordStep(const char* name) {
  absl::StrAppend(&timeline_, " ", name, "_us=", ToMicroseconds(Clock::now() - call_time_));
}

void ForkLaunch::AbortFork(const absl::Status& cause, const GuestChannel& channel) {
  GetMetrics().forks_failed.Increment();
  spdlog::warn("fork_id={}{} failed: {}", GetForkId(), timeline_, cause.ToString());
  // No commit is possible any more, so the parent waits for the cleanup only if that ends before
  // deadline_ even when a host and etcd do not answer.
  constexpr Duration kMaxCleanupDuration = CloneProvisioner::kCancellationTimeout + kAbortTimeout;
  const bool reports_first = Clock::now() + kMaxCleanupDuration >= deadline_;
  if (!has_returned_ && reports_first) channel.report_failure(cause);
  provisioner_.reset();
  grant_waiter_.reset();
  snapshot_.reset();
  origins_.reset();
  image_.reset();

  // Returns false while etcd is unavailable. A failed commit has resolved the record already.
  const auto abort_record = [&, reason = std::string(cause.message())] {
    if (!may_have_record_ || !IsLaunching(record_)) return true;
    if (record_revision_ == 0 &&
        absl::IsUnavailable(CreateAbortedRecord(context_.forks, record_, reason)))
      return false;
    return !absl::IsUnavailable(
        ResolveFork(context_.forks, GetForkId(), reason, Clock::now() + kAbortTimeout).status());
  };
  bool is_aborted = record_revision_ != 0 && abort_record();
  if (!has_returned_ && !reports_first) channel.report_failure(cause);
  // This host's lease can outlast an outage of etcd, so the janitor would not abort the record.
  while (!is_aborted) is_aborted = abort_record();
}

}  // namespace flockfork
