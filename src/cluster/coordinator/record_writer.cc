#include "cluster/coordinator/record_writer.h"

#include <algorithm>

namespace flockfork {

void RecordWriter::WriteAttemptEnd(const ForkState& state, uint32_t member_id,
                                   const AttemptOutcome& outcome, TimePoint now) {
  proto::MemberRecord member = state.members[member_id];
  EndAttempt(state.record, outcome, io_.GetWallClockMicroseconds(), member);
  WriteMember(state, {member_id, std::move(member), outcome.failure_reason}, now);
}

void RecordWriter::WriteAssignment(const ForkState& state, uint32_t clone_id,
                                   const proto::HostReference& host, TimePoint now) {
  proto::MemberRecord clone = state.members[clone_id];
  *clone.mutable_host() = host;
  clone.set_started_unix_us(io_.GetWallClockMicroseconds());
  WriteMember(state, {clone_id, std::move(clone)}, now);
}

void RecordWriter::WriteRecord(const ForkState& state, proto::ForkRecord record) {
  io_.WriteRecord(state, std::move(record), TrackWrite(record_write_, state.record_revision));
}

void RecordWriter::WriteMember(const ForkState& state, CoordinatorIo::MemberWrite write,
                               TimePoint now) {
  KeyWrite& key_write = member_writes_[write.member_id];
  const int64_t revision = std::max(state.record_revision, state.member_revisions[write.member_id]);
  if (pending_count_ < kMaxPendingWriteCount && key_write.CanRepeat(revision, now) &&
      record_write_.CanRepeat(state.record_revision, now)) {
    io_.WriteMember(state, std::move(write), TrackWrite(key_write, revision));
  }
}

// The status needs no handling: the next Poll finds the same difference, or a newer record.
CoordinatorIo::StatusCallback RecordWriter::TrackWrite(KeyWrite& write, int64_t expected_revision) {
  write = {.is_pending = true, .expected_revision = expected_revision};
  ++pending_count_;
  return [this, &write](const absl::Status&, TimePoint now) {
    write.is_pending = false;
    write.retry_time = now + kCoordinatorPollInterval;
    --pending_count_;
  };
}

}  // namespace flockfork
