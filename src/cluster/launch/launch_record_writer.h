// The writes of a fork's record in etcd, from its creation to its commit or abort.
#pragma once

#include <span>
#include <string>

#include "cluster/cluster_context.h"
#include "store/fork_store.h"

namespace flockfork {

// Not thread-safe.
class LaunchRecordWriter {
 public:
  static constexpr Duration kAbortTimeout = 1s;

  // `record` must outlive this object. Each write stores its current fields. Its phase stays
  // PREPARING until CommitRecord has decided the fork.
  LaunchRecordWriter(const ClusterContext& context, proto::ForkRecord& record)
      : context_(context), record_(record) {}

  // Returns the revision of the last write, or 0 until CreateRecord has succeeded.
  int64_t GetRevision() const { return record_revision_; }

  // The fork is QUEUED at once if it `is_placed` without `preferred_hosts`.
  absl::Status CreateRecord(std::span<const proto::HostReference> preferred_hosts, bool is_placed,
                            TimePoint deadline);
  // Call it periodically while the fork waits in the queue.
  void RecordQueuedPhase(TimePoint deadline);
  // The commit point. `record` has the member list. If the write fails, waits until its outcome is
  // known.
  absl::StatusOr<ForkState> CommitRecord(proto::ForkRecord record, TimePoint deadline);
  // Returns false while etcd is unavailable.
  bool TryAbortRecord(const std::string& reason);

 private:
  absl::StatusOr<ForkState> ResolveCommit(const absl::Status& failure);
  absl::StatusOr<int64_t> WriteRecord(const proto::ForkRecord& record, int64_t expected_revision,
                                      TimePoint deadline) const;

  const ClusterContext& context_;
  proto::ForkRecord& record_;
  bool may_have_record_ = false;  // A creation that has timed out can have taken effect.
  int64_t record_revision_ = 0;
  int64_t queued_lease_id_ = 0;  // Of the last write with the phase QUEUED.
};

}  // namespace flockfork
