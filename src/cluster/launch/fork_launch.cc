#include "cluster/launch/fork_launch.h"

#include <spdlog/spdlog.h>

#include "base/random.h"
#include "base/status.h"
#include "base/thread_start.h"
#include "cluster/guest_error.h"
#include "cluster/launch/fork_record.h"
#include "cluster/launch/grant_waiter.h"
#include "cluster/launch/launch_record_writer.h"
#include "cluster/launch/monitored_page_source.h"
#include "cluster/launch/task_source_probe.h"
#include "cluster/provisioning/clone_provisioner.h"
#include "cluster/resources/process_usage.h"
#include "config/daemon_config.h"
#include "files/source/reader_pool.h"
#include "files/view/file_view.h"
#include "metrics/metrics.h"

namespace flockfork {
namespace {

// Returns the size of the pages that equal those of the previous generation.
uint64_t CountUnchangedBytes(const proto::ImageDelta& delta) {
  if (delta.bases().empty()) return 0;
  uint64_t page_count = 0;
  for (const auto& run : delta.bases(0).equal_runs()) page_count += run.page_count();
  return page_count * kPageSize;
}

// RunSequence has the steps in order. The destructor returns unused reservations.
class ForkLaunch {
 public:
  ForkLaunch(const ClusterContext& context, ForkTable& table, const LaunchRequest& request,
             const LaunchCallbacks& callbacks)
      : context_(context), table_(table), request_(request), callbacks_(callbacks) {}

  absl::Status RunSequence(PendingImage& pending);
  void AbortFork(const absl::Status& cause);

 private:
  const std::string& GetForkId() const { return request_.record.fork_id(); }
  std::vector<proto::HostReference> PlaceClones();
  void JoinFork();
  void ReportSuccess();
  absl::StatusOr<ForkState> StartClones(const proto::PageGroup& group);
  absl::Status WaitForAdmission(const absl::Status& failure);
  TimePoint GetQueueDeadline() const;
  bool IsReservationOverdue() const;
  absl::Status DescribeQueueTimeout() const;
  absl::Status CheckCancellation() const;
  void CreateFileReaders();
  absl::Status OpenImage(const proto::PageGroup& group);
  absl::StatusOr<ForkState> CommitMembers(std::span<const proto::HostReference> hosts);
  void StartCoordinator(ForkState state);
  void RecordStep(const char* name);

  const ClusterContext& context_;
  ForkTable& table_;
  const LaunchRequest& request_;
  const LaunchCallbacks& callbacks_;
  TimePoint admission_time_ = request_.call_time;
  TimePoint deadline_ = request_.call_time + request_.timeout;  // Of the current attempt.

  std::string timeline_;  // The time of each completed step since the call, for the log.
  proto::ForkRecord record_ = request_.record;
  LaunchRecordWriter writer_{context_, record_};
  proto::TaskSource task_source_;
  ImageSummary summary_;
  SharedCapturedImage captured_image_;
  bool checks_source_ = false;  // Set once no other thread calls CheckCancellation.
  const MonitoredPageSource* page_source_ = nullptr;  // Owned by image_.
  std::shared_ptr<ReaderPool> readers_;               // Null for a stored image.
  std::shared_ptr<const ForkImage> image_;
  ForkParticipant::Reference participant_;
  std::atomic<bool> has_reported_success_ = false;
  std::optional<GrantWaiter> grant_waiter_;
  std::optional<TaskSourceProbe> source_probe_;
  std::optional<CloneProvisioner> provisioner_;
};

absl::Status ForkLaunch::RunSequence(PendingImage& pending) {
  // 1. Place the clones, create the record and reserve the hosts, while the capture can still run.
  FF_ASSIGN_OR_RETURN(summary_, std::move(pending.summary));
  record_.set_command(summary_.command);
  record_.set_image_bytes(summary_.memory_bytes);  // An estimate until the capture has ended.
  const std::vector<proto::HostReference> preferred_hosts = PlaceClones();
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
  const absl::Status creation = writer_.CreateRecord(preferred_hosts, placement.ok(), deadline_);
  FF_ASSIGN_OR_RETURN(captured_image_, pending.image.get());
  if (const uid_t uid = captured_image_->descriptor->uid(); uid != record_.owner_uid()) {
    return MakeGuestError(EPERM, absl::StrFormat("uid=%d cannot launch an image of uid=%d",
                                                 record_.owner_uid(), uid));
  }
  FF_RETURN_IF_ERROR(creation);
  FF_RETURN_IF_ERROR(placement);
  CreateFileReaders();
  FF_ASSIGN_OR_RETURN(task_source_, FindTaskSource(context_, record_.task_queue_id(),
                                                   request_.task_host_name, deadline_));
  if (task_source_.queue_id() != 0) *record_.mutable_task_queue_host() = task_source_.host();
  if (record_.is_elastic()) {
    FF_RETURN_IF_ERROR(callbacks_.announce_commit());
    JoinFork();
    ReportSuccess();
  }
  const absl::Status reservation_status = reservation.get();
  checks_source_ = true;
  // Pages that the guest has mapped but not read are missing from the estimate.
  const uint64_t image_bytes = CountImageBytes(captured_image_->descriptor->layout());
  record_.set_image_bytes(std::max(summary_.memory_bytes, image_bytes));
  FF_RETURN_IF_ERROR(provisioner_->UpdateImageSize(image_bytes));
  if (!reservation_status.ok()) FF_RETURN_IF_ERROR(WaitForAdmission(reservation_status));

  proto::PageGroup group;
  *group.mutable_servers() = record_.memory_servers();
  FF_RETURN_IF_ERROR(OpenImage(group));
  RecordStep("captured");
  absl::StatusOr<ForkState> state;
  while (!(state = StartClones(group)).ok()) {
    FF_RETURN_IF_ERROR(WaitForAdmission(state.status()));
  }
  grant_waiter_.reset();

  // 4. Start the coordinator, whose first step releases the clones.
  if (!has_reported_success_) JoinFork();
  StartCoordinator(*std::move(state));
  if (!has_reported_success_) ReportSuccess();
  return absl::OkStatus();
}

std::vector<proto::HostReference> ForkLaunch::PlaceClones() {
  PlacementRequest placement = MakePlacementRequest(record_);
  placement.affinity_key = summary_.affinity_key;
  placement.recent_hosts = request_.recent_hosts;
  placement.platform = summary_.platform;
  // A drain lets running clones finish, which can include their own forks.
  placement.is_refused_while_draining = !request_.is_nested && !request_.ignores_drain;
  // The drain of a clone's own host waits for that clone.
  const bool waits_for_draining_hosts = !request_.is_nested;
  provisioner_.emplace(
      context_,
      ProvisioningRequest{
          .fork_id = GetForkId(),
          .epoch = record_.epoch(),
          .clone_count = record_.initial_clone_count() != 0 ? record_.initial_clone_count()
                                                            : record_.max_clone_count(),
          .min_clone_count = record_.min_clone_count(),
          .memory_bytes = summary_.memory_bytes,
          .placement = std::move(placement),
          .deadline = deadline_,
          .queue_deadline = GetQueueDeadline(),
          .may_queue = true,
          .is_elastic = record_.is_elastic(),
          .waits_for_draining_hosts = waits_for_draining_hosts,
          .owner_uid = record_.owner_uid(),
          .created_unix_us = record_.created_unix_us(),
          .is_cancelled = [this] { return !CheckCancellation().ok() || IsReservationOverdue(); }});
  return provisioner_->PlaceClones();
}

void ForkLaunch::JoinFork() {
  participant_ = table_.JoinFork(GetForkId());
  if (request_.parent) participant_->AttachParent(*request_.parent, GetParentIdentity(record_));
}

void ForkLaunch::ReportSuccess() {
  has_reported_success_ = true;
  callbacks_.report_success(GetParentIdentity(record_));
}

absl::StatusOr<ForkState> ForkLaunch::StartClones(const proto::PageGroup& group) {
  // 2. Restore the clones up to their wait for an ID.
  FF_ASSIGN_OR_RETURN(const auto hosts,
                      provisioner_->RestoreClones(*image_, group, writer_.GetRevision()));
  RecordStep("restored");

  // A fork that has its hosts outlasts its queue timeout only if etcd answers, because the timeout
  // cannot be reported while a commit is in flight.
  if (record_.is_elastic() && Clock::now() >= GetQueueDeadline()) {
    FF_RETURN_IF_ERROR(
        context_.forks.ReadFork(GetForkId(), Clock::now() + kStoreFailoverTimeout).status());
  }

  // 3. Assign the IDs, and commit the member list.
  if (!has_reported_success_) FF_RETURN_IF_ERROR(callbacks_.announce_commit());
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
  if (readers_ != nullptr) readers_->StartRemovalWatch();

  const TimePoint deadline = GetQueueDeadline();
  const auto check_wait = [&]() -> absl::Status {
    if (Clock::now() >= deadline) return DescribeQueueTimeout();
    writer_.RecordQueuedPhase(std::min(deadline, GetStoreDeadline()));
    if (source_probe_) FF_RETURN_IF_ERROR(source_probe_->CheckSource(writer_.GetRevision()));
    return CheckCancellation();
  };
  if (!grant_waiter_) {
    grant_waiter_.emplace(context_, GetForkId());
    if (record_.is_elastic()) source_probe_.emplace(context_, record_, task_source_);
  } else {
    spdlog::info("fork_id={} returns to the queue after failed_start_us={}: {}", GetForkId(),
                 ToMicroseconds(Clock::now() - admission_time_), failure.ToString());
  }
  QueueRequest request = provisioner_->MakeQueueRequest(record_.owner_uid());
  request.is_nested = request_.is_nested;
  FF_ASSIGN_OR_RETURN(proto::HostGrant grant,
                      grant_waiter_->WaitForGrant(std::move(request), deadline, check_wait));
  admission_time_ = Clock::now();
  if (record_.is_elastic()) {
    // A restore that needs longer than timeout_ms would otherwise be repeated forever.
    const int factor = 1 << std::min<size_t>(selector.CountTimedOutRounds() / 2, 6);
    deadline_ = std::clamp(deadline, admission_time_ + request_.timeout,
                           admission_time_ + factor * request_.timeout);
  }
  provisioner_->StartNextRound(std::move(grant), deadline_);
  return absl::OkStatus();
}

TimePoint ForkLaunch::GetQueueDeadline() const {
  if (!record_.is_elastic()) return deadline_;
  if (record_.queue_timeout_ms() == 0) return TimePoint::max();
  return request_.call_time + std::chrono::milliseconds(record_.queue_timeout_ms());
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

absl::Status ForkLaunch::CheckCancellation() const {
  // In this order, because a guest closes the connection once its call has returned.
  if (callbacks_.is_abandoned() && !has_reported_success_)
    return absl::CancelledError("the fork was cancelled");
  if (checks_source_ && captured_image_->is_source_lost())
    return MakeGuestError(ECONNRESET, kSnapshotLossReason);
  return grant_waiter_ ? grant_waiter_->CheckRecord() : absl::OkStatus();
}

void ForkLaunch::CreateFileReaders() {
  if (captured_image_->file_roots == nullptr) return;
  const auto parent_pid = static_cast<pid_t>(record_.parent_pid());
  readers_ =
      std::make_shared<ReaderPool>(captured_image_->file_roots, *captured_image_->descriptor,
                                   std::bind_front(ListProcessTree, parent_pid),
                                   NameLog::Options{context_.config.data_directory / "served-names",
                                                    record_.owner_uid(), parent_pid});
  // The parent continues before any clone has started.
  if (record_.is_elastic()) readers_->StartRemovalWatch();
}

absl::Status ForkLaunch::OpenImage(const proto::PageGroup& group) {
  proto::Descriptor descriptor = *captured_image_->descriptor;
  if (captured_image_->is_stored) FF_RETURN_IF_ERROR(ServeUnsharedMounts(descriptor));
  record_.set_pause_us(ToMicroseconds(captured_image_->pause_duration));
  record_.set_image_bytes(CountImageBytes(descriptor.layout()));

  proto::GenerationSpec spec;
  const auto secret = GenerateRandom<GenerationSecret>();
  spec.set_generation_id(secret.id.data(), secret.id.size());
  spec.set_generation_key(secret.key.data(), secret.key.size());
  spec.set_image_id(captured_image_->image_id);
  spec.set_is_stored(captured_image_->is_stored);
  spec.set_serialized_descriptor(descriptor.SerializeAsString());
  spec.set_owner_uid(record_.owner_uid());
  *spec.mutable_task_source() = task_source_;
  spec.set_stdout_is_result(record_.stdout_is_result());
  // A clone that forks holds only the pages that it has fetched, and its clones may fetch more.
  spec.set_memory_bytes(std::max(summary_.memory_bytes, record_.image_bytes()));
  spec.set_affinity_key(summary_.affinity_key);
  spec.set_parent_key(DescribeActiveFork(record_).parent_key());
  *spec.mutable_requirements() = record_.requirements();
  *spec.mutable_delta() = captured_image_->delta;
  record_.set_descriptor_bytes(spec.serialized_descriptor().size());

  auto page_source = std::make_shared<MonitoredPageSource>(captured_image_->pages);
  page_source_ = page_source.get();
  std::shared_ptr<FileOrigin> file_origin = captured_image_->stored_files;
  if (readers_ != nullptr) file_origin = readers_;
  FF_ASSIGN_OR_RETURN(image_, OpenForkImage(context_.pager, context_.files, std::move(spec), group,
                                            std::move(page_source), std::move(file_origin),
                                            captured_image_->is_source_lost));
  return absl::OkStatus();
}

absl::StatusOr<ForkState> ForkLaunch::CommitMembers(std::span<const proto::HostReference> hosts) {
  proto::ForkRecord record = record_;
  *record.mutable_clone_hosts() = {hosts.begin(), hosts.end()};
  for (const proto::HostReference& host : hosts) {
    if (provisioner_->IsRestoreRepeated(host)) record.add_repeated_restore_host_names(host.name());
  }
  record.set_admitted_unix_us(record.created_unix_us() +
                              ToMicroseconds(admission_time_ - request_.call_time));
  FF_ASSIGN_OR_RETURN(
      ForkState state,
      writer_.CommitRecord(std::move(record), std::max(deadline_, Clock::now() + 1s)));
  for (const proto::HostReference& host : hosts) provisioner_->KeepReservation(host);
  return state;
}

void ForkLaunch::StartCoordinator(ForkState state) {
  std::exchange(participant_, nullptr)
      ->AdoptFork({std::move(state), image_, captured_image_->source_hold, admission_time_});

  GetMetrics().forks_committed.Increment();
  GetMetrics().fork_wait_seconds.Observe(ToSeconds(admission_time_ - request_.call_time));
  GetMetrics().pause_seconds.Observe(static_cast<double>(record_.pause_us()) / 1e6);
  RecordStep("committed");
  spdlog::info(
      "fork_id={} committed clone_count={} uid={} image_bytes={} unchanged_bytes={} delta_us={} "
      "pause_us={}{}",
      GetForkId(), record_.clone_hosts_size(), record_.owner_uid(), record_.image_bytes(),
      CountUnchangedBytes(image_->spec.delta()), ToMicroseconds(captured_image_->delta_duration),
      record_.pause_us(), timeline_);
}

void ForkLaunch::RecordStep(const char* name) {
  absl::StrAppend(&timeline_, " ", name, "_us=", ToMicroseconds(Clock::now() - request_.call_time));
}

void ForkLaunch::AbortFork(const absl::Status& cause) {
  GetMetrics().forks_failed.Increment();
  spdlog::warn("fork_id={}{} failed: {}", GetForkId(), timeline_, cause.ToString());
  if (participant_ != nullptr) participant_->RecordLaunchFailure(std::string(cause.message()));
  // No commit is possible any more, so the parent waits for the cleanup only if that ends before
  // deadline_ even when a host and etcd do not answer.
  constexpr Duration kMaxCleanupDuration =
      CloneProvisioner::kCancellationTimeout + LaunchRecordWriter::kAbortTimeout;
  const bool reports_first = Clock::now() + kMaxCleanupDuration >= deadline_;
  if (!has_reported_success_ && reports_first) callbacks_.report_failure(cause);
  provisioner_.reset();
  grant_waiter_.reset();
  image_.reset();
  captured_image_.reset();

  const std::string reason(cause.message());
  bool is_aborted = writer_.GetRevision() != 0 && writer_.TryAbortRecord(reason);
  if (!has_reported_success_ && !reports_first) callbacks_.report_failure(cause);
  // This host's lease can outlast an outage of etcd, so the janitor would not abort the record.
  while (!is_aborted) is_aborted = writer_.TryAbortRecord(reason);
}

}  // namespace

void LaunchFork(const ClusterContext& context, ForkTable& table, const LaunchRequest& request,
                const SharedCapturedImage& image, const LaunchCallbacks& callbacks) {
  std::promise<absl::StatusOr<SharedCapturedImage>> promise;
  promise.set_value(image);
  LaunchFork(context, table, request, PendingImage{image->summary, promise.get_future()},
             callbacks);
}

void LaunchFork(const ClusterContext& context, ForkTable& table, const LaunchRequest& request,
                PendingImage pending, const LaunchCallbacks& callbacks) {
  ForkLaunch launch(context, table, request, callbacks);
  const absl::Status status = launch.RunSequence(pending);
  if (status.ok()) return;
  if (pending.image.valid()) pending.image.get().IgnoreError();
  launch.AbortFork(status);
}

}  // namespace flockfork
