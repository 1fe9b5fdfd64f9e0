#pragma once

#include "cluster/cluster_context.h"
#include "cluster/control/control_client.h"

namespace flockfork {

// Looks up the host of a task queue. `host_name` is ignored if `queue_id` is 0.
absl::StatusOr<proto::TaskSource> FindTaskSource(const ClusterContext& context, uint64_t queue_id,
                                                 const std::string& host_name, TimePoint deadline);

// Finds out whether the task queue of a queued fork still exists, on any host. Not thread-safe.
class TaskSourceProbe {
 public:
  TaskSourceProbe(const ClusterContext& context, const proto::ForkRecord& record,
                  const proto::TaskSource& source);

  // Fails once the queue has ended or its host is lost. Never blocks; call it periodically.
  // `record_revision` is a revision of the fork's record.
  absl::Status CheckSource(int64_t record_revision);

 private:
  HostDirectory& hosts_;
  const proto::HostReference host_;
  proto::ReadTaskDemandRequest request_;
  bool has_ended_ = false;
  TimePoint next_call_time_;  // TimePoint::max() during a call.
  TimePoint last_live_time_ = Clock::now();
  ControlClient client_;  // Last, because its callbacks refer to the members above.
};

}  // namespace flockfork
