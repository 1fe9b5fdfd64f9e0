#include "cluster/launch/launch_record_writer.h"

#include <thread>

#include "cluster/guest_error.h"
#include "cluster/launch/fork_record.h"
#include "store/host_registry.h"
#include "store/store_quota.h"

namespace flockfork {
namespace {

// Excludes a creating write that is still in flight.
absl::Status CreateAbortedRecord(ForkStore& forks, proto::ForkRecord record,
                                 const std::string& reason) {
  record.set_phase(proto::ForkRecord::ABORTED);
  record.set_abort_reason(reason);
  record.set_finished_unix_us(GetUnixMicroseconds());
  return forks
      .WriteRecord(record, /*expected_revision=*/0, /*lease_id=*/0,
                   Clock::now() + LaunchRecordWriter::kAbortTimeout)
      .status();
}

}  // namespace

absl::Status LaunchRecordWriter::CreateRecord(std::span<const proto::HostReference> preferred_hosts,
                                              bool is_placed, TimePoint deadline) {
  proto::ForkRecord record = record_;
  if (is_placed && preferred_hosts.empty()) {
    record.set_phase(proto::ForkRecord::QUEUED);
    queued_lease_id_ = context_.registry.GetLeaseId();
  }
  for (const auto& host : preferred_hosts) record.add_preferred_host_names(host.name());
  const absl::Status room = StoreQuota(context_.forks.GetEtcdClient()).CheckRoomForFork(deadline);
  if (absl::IsResourceExhausted(room)) return MakeGuestError(ENOSPC, room.message());
  may_have_record_ = room.ok();
  absl::StatusOr<int64_t> revision =
      room.ok() ? WriteRecord(record, /*expected_revision=*/0, deadline) : room;
  // The outcome is unknown before `deadline` if the lease expires after a try without a response.
  while (room.ok() && absl::IsUnavailable(revision.status()) && Clock::now() < deadline) {
    revision = WriteRecord(record, /*expected_revision=*/0, deadline);
  }
  if (absl::IsAborted(revision.status())) {  // That try has taken effect.
    const auto state = context_.forks.ReadFork(record.fork_id(), deadline);
    if (state.ok() && IsLaunching(state->record)) revision = state->record_revision;
  }
  if (!revision.ok()) {
    return MakeGuestError(
        ETIMEDOUT,
        absl::StrCat("recording the fork in etcd failed; check etcd with `flockfork doctor`: ",
                     revision.status().message()));
  }
  record_revision_ = *revision;
  return absl::OkStatus();
}

// Once for each lease, because the janitor aborts a record whose coordinator key has expired.
void LaunchRecordWriter::RecordQueuedPhase(TimePoint deadline) {
  const int64_t lease_id = context_.registry.GetLeaseId();
  if (lease_id == queued_lease_id_) return;
  proto::ForkRecord record = record_;
  record.set_phase(proto::ForkRecord::QUEUED);
  if (const auto revision =
          context_.forks.WriteRecord(record, record_revision_, lease_id, deadline);
      revision.ok()) {
    record_revision_ = *revision;
    queued_lease_id_ = lease_id;
  } else if (const auto state = context_.forks.ReadFork(record_.fork_id(), deadline);
             state.ok() && IsLaunching(state->record)) {
    record_revision_ = state->record_revision;  // A write that timed out may have taken effect.
  }
}

absl::StatusOr<ForkState> LaunchRecordWriter::CommitRecord(proto::ForkRecord record,
                                                           TimePoint deadline) {
  record.set_phase(proto::ForkRecord::COMMITTED);
  const absl::StatusOr<int64_t> revision = WriteRecord(record, record_revision_, deadline);
  absl::StatusOr<ForkState> state =
      revision.ok() ? MakeInitialState(record, *revision) : ResolveCommit(revision.status());
  if (!state.ok()) return MakeGuestError(ETIMEDOUT, state.status().message());
  record_ = std::move(record);
  return state;
}

bool LaunchRecordWriter::TryAbortRecord(const std::string& reason) {
  // A failed commit has resolved the record already.
  if (!may_have_record_ || !IsLaunching(record_)) return true;
  if (record_revision_ == 0 &&
      absl::IsUnavailable(CreateAbortedRecord(context_.forks, record_, reason)))
    return false;
  return !absl::IsUnavailable(
      ResolveFork(context_.forks, record_.fork_id(), reason, Clock::now() + kAbortTimeout)
          .status());
}

// Any write of the record excludes a commit that is in flight. An elastic fork then stays queued,
// and any other is aborted.
absl::StatusOr<ForkState> LaunchRecordWriter::ResolveCommit(const absl::Status& failure) {
  const std::string reason = absl::StrCat("writing the member list failed: ", failure.message());
  absl::StatusOr<ForkState> state;
  if (record_.is_elastic()) {
    do {
      state = context_.forks.UpdateRecord(record_.fork_id(), IsLaunching, GetStoreDeadline());
    } while (absl::IsUnavailable(state.status()));
    if (state.ok() && IsLaunching(state->record)) {
      record_revision_ = state->record_revision;
      return absl::AbortedError(reason);
    }
  }
  record_.set_phase(proto::ForkRecord::ABORTED);
  do {
    state = ResolveFork(context_.forks, record_.fork_id(), reason, GetStoreDeadline());
  } while (absl::IsUnavailable(state.status()));
  return state;
}

// A lease can expire while its host is healthy. The registry then obtains another within a second.
absl::StatusOr<int64_t> LaunchRecordWriter::WriteRecord(const proto::ForkRecord& record,
                                                        int64_t expected_revision,
                                                        TimePoint deadline) const {
  while (true) {
    auto revision = context_.forks.WriteRecord(record, expected_revision,
                                               context_.registry.GetLeaseId(), deadline);
    if (!absl::IsFailedPrecondition(revision.status()) || Clock::now() >= deadline) return revision;
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace flockfork
