#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

#include "proto/jobs.pb.h"
#include "store/etcd/etcd_client.h"

namespace flockfork {

// The progress and the task timeline of forks. These keys are only for display: no host watches
// them. They are deleted with their fork, and a write after that has no effect. Thread-safe.
class JobCatalog {
 public:
  explicit JobCatalog(EtcdClient& etcd) : etcd_(etcd) {}

  absl::Status WriteProgress(const std::string& fork_id, const proto::ReadProgress& progress,
                             TimePoint deadline);
  // Returns NotFound if none has been written.
  absl::StatusOr<proto::ReadProgress> ReadProgress(const std::string& fork_id, TimePoint deadline);

  // Replaces the timeline that this incarnation of a daemon has written before.
  absl::Status WriteTimeline(const std::string& fork_id, uint64_t incarnation,
                             const proto::TaskTimeline& timeline, TimePoint deadline);
  absl::StatusOr<std::vector<proto::TaskTimeline>> ReadTimelines(const std::string& fork_id,
                                                                 TimePoint deadline);

 private:
  absl::Status RunPut(const std::string& fork_id, etcd::Operation put, TimePoint deadline);

  EtcdClient& etcd_;
};

}  // namespace flockfork
