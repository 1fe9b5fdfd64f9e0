// Orders and paces a coordinator's writes to the store.
#pragma once

#include <map>

#include "cluster/coordinator/coordinator_io.h"
#include "cluster/member/member_rules.h"

namespace flockfork {

// Callers request a write in each Poll, until the state shows its effect. A request is ignored
// while the same key is being written, for a short time after a write that has not changed the
// state, and while it would conflict with a write of the fork record. Not thread-safe.
class RecordWriter {
 public:
  // A partition takes many clones at once, and etcd is then busy with their hosts' leases.
  static constexpr size_t kMaxPendingWriteCount = 16;

  explicit RecordWriter(CoordinatorIo& io) : io_(io) {}

  void WriteAttemptEnd(const ForkState& state, uint32_t member_id, const AttemptOutcome& outcome,
                       TimePoint now);
  void WriteAssignment(const ForkState& state, uint32_t clone_id, const proto::HostReference& host,
                       TimePoint now);
  // Requires IsIdle, because a new revision of the fork record aborts pending member writes.
  void WriteRecord(const ForkState& state, proto::ForkRecord record);

  // True if no write is pending, and `state` is not known to lack one.
  bool IsIdle(const ForkState& state, TimePoint now) const {
    return pending_count_ == 0 && record_write_.CanRepeat(state.record_revision, now);
  }

 private:
  // The latest write of one key.
  struct KeyWrite {
    bool CanRepeat(int64_t revision, TimePoint now) const {
      return !is_pending && (revision != expected_revision || now >= retry_time);
    }

    bool is_pending = false;
    int64_t expected_revision = 0;
    TimePoint retry_time;
  };

  void WriteMember(const ForkState& state, CoordinatorIo::MemberWrite write, TimePoint now);
  CoordinatorIo::StatusCallback TrackWrite(KeyWrite& write, int64_t expected_revision);

  CoordinatorIo& io_;
  KeyWrite record_write_;
  std::map<uint32_t, KeyWrite> member_writes_;  // By member ID.
  size_t pending_count_ = 0;
};

}  // namespace flockfork
