#pragma once

#include <absl/status/statusor.h>

#include <set>
#include <span>
#include <string>
#include <vector>

#include "proto/queue.pb.h"
#include "store/etcd/etcd_client.h"

namespace flockfork {

// The entries of one daemon share this prefix, so that it watches no others.
std::string GetQueueEntryPrefix(const proto::HostReference& host);
std::string GetQueueEntryKey(const proto::HostReference& host, const std::string& fork_id,
                             uint64_t ticket_number);

struct QueueSample {
  bool is_partial = false;                 // The queue may have further entries.
  std::set<std::string> waiting_fork_ids;  // Those without a grant.
};

// The keys of the pool's queue. Thread-safe.
class QueueStore {
 public:
  explicit QueueStore(EtcdClient& etcd) : etcd_(etcd) {}

  // Takes the evaluator key if it is free. Returns its revision if `lease_id` holds it, or else 0.
  absl::StatusOr<int64_t> ClaimEvaluatorRole(const std::string& host_name, int64_t lease_id,
                                             TimePoint deadline);
  absl::Status ReleaseEvaluatorRole(int64_t role_revision, TimePoint deadline);

  // Writes the values of as many of the first `entries` as one transaction holds, and returns those
  // with their new revision. Returns none if the role or one of them has another revision by now.
  absl::StatusOr<std::vector<etcd::KeyValue>> RewriteEntries(std::vector<etcd::KeyValue> entries,
                                                             int64_t role_revision,
                                                             TimePoint deadline);

  absl::StatusOr<QueueSample> SampleEntries(const std::string& excluded_fork_id,
                                            TimePoint deadline);

  // Returns a clause for a user that says what the queued fork `record` waits for.
  absl::StatusOr<std::string> DescribeWait(const proto::ForkRecord& record, TimePoint deadline);

 private:
  EtcdClient& etcd_;
};

}  // namespace flockfork
