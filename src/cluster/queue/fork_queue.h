// This daemon's access to the pool's queue. docs/queue.md has the design.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/step_thread.h"
#include "cluster/queue/queue_request.h"
#include "store/etcd/etcd_watcher.h"

namespace flockfork {

class ChannelPool;
class ForkQueue;
class HostDirectory;
class HostRegistry;
class QueueEvaluator;

// One entry of the queue, which gets at most one grant. The destructor withdraws the entry and
// returns the granted hosts, so keep the ticket until the fork's record lists them or their start
// has failed. A fork's rank does not depend on the ticket: to change a request, replace the ticket.
class QueueTicket {
 public:
  QueueTicket(ForkQueue& queue, std::string key) : queue_(queue), key_(std::move(key)) {}
  QueueTicket(const QueueTicket&) = delete;
  QueueTicket& operator=(const QueueTicket&) = delete;
  // Waits for a call of `on_grant` in progress, but not for etcd.
  ~QueueTicket();

  // Never blocks. Pass the result to a CloneProvisioner.
  std::optional<proto::HostGrant> GetGrant() const;

 private:
  ForkQueue& queue_;
  const std::string key_;
};

// Keeps this daemon's tickets in etcd, also across the expiry of its lease. Has no thread before
// the first ticket, and soon no watch without one. Thread-safe. Must outlive its tickets.
class ForkQueue {
 public:
  ForkQueue(EtcdClient& etcd, const HostRegistry& registry, HostDirectory& hosts,
            ChannelPool& channels);
  ~ForkQueue();

  // Never blocks. `on_grant` runs on another thread and must not block.
  std::unique_ptr<QueueTicket> EnqueueRequest(const QueueRequest& request,
                                              std::function<void()> on_grant);

  // Returns whether a fork other than `fork_id` waits for busy hosts. One or two small reads of
  // etcd.
  absl::StatusOr<bool> HasOtherWaiters(const std::string& fork_id, TimePoint deadline);

 private:
  friend class QueueTicket;
  struct LocalEntry;

  // What the watch shows about the evaluator key.
  struct EvaluatorRole {
    int64_t view_revision = 0;
    int64_t key_revision = 0;  // 0 if the role is vacant.
    TimePoint claim_time = TimePoint::max();
  };

  void ApplyEntryUpdate(const WatchUpdate& update);
  void ApplyEvaluatorUpdate(const WatchUpdate& update);
  TimePoint RunStep();
  absl::Status WriteEntries();
  absl::Status UpdateEvaluator(const EvaluatorRole& role, bool has_entries);

  EtcdClient& etcd_;
  const HostRegistry& registry_;
  HostDirectory& hosts_;
  ChannelPool& channels_;

  absl::Mutex mutex_;
  std::map<std::string, std::shared_ptr<LocalEntry>> entries_ ABSL_GUARDED_BY(mutex_);  // By key.
  std::set<std::string> withdrawn_keys_ ABSL_GUARDED_BY(mutex_);
  uint64_t ticket_count_ ABSL_GUARDED_BY(mutex_) = 0;
  EvaluatorRole role_ ABSL_GUARDED_BY(mutex_);

  // Only thread_ uses these five.
  TimePoint last_use_time_;
  int64_t last_role_revision_ = 0;
  std::unique_ptr<EtcdWatch> entry_watch_;
  std::unique_ptr<EtcdWatch> evaluator_watch_;
  std::unique_ptr<QueueEvaluator> evaluator_;
  StepThread thread_;
};

}  // namespace flockfork
