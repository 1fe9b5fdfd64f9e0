#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/step_thread.h"
#include "cluster/control/control_client.h"
#include "cluster/queue/queue_view.h"
#include "store/etcd/etcd_watcher.h"
#include "store/host_directory.h"
#include "store/image_listings.h"

namespace flockfork {

// Runs QueuePolicy after each change of the pool, and writes the grants. Every daemon would compute
// the same ones, so only the holder of the evaluator key does. Its successor needs nothing from it.
class QueueEvaluator {
 public:
  // Grants take effect only while the evaluator key has `role_revision`.
  QueueEvaluator(EtcdClient& etcd, HostDirectory& hosts, ChannelPool& channels,
                 int64_t role_revision);

  int64_t GetRoleRevision() const { return role_revision_; }
  // Since when the queue has been empty, or TimePoint::max().
  TimePoint GetIdleStartTime() const { return idle_start_time_; }

 private:
  TimePoint RunStep();
  void ApplyImageUpdate(const WatchUpdate& update);
  absl::Status ApplyUpdates();
  // Returns when it must run again if no event occurs.
  absl::StatusOr<TimePoint> EvaluateQueue();
  void SendPreemptions(TimePoint now);

  EtcdClient& etcd_;
  HostDirectory& hosts_;
  const int64_t role_revision_;
  std::atomic<TimePoint> idle_start_time_ = TimePoint::max();
  std::atomic<bool> have_hosts_changed_ = true;
  absl::Mutex mutex_;
  std::vector<WatchUpdate> received_updates_ ABSL_GUARDED_BY(mutex_);
  PoolImageListings images_ ABSL_GUARDED_BY(mutex_);
  bool have_images_changed_ ABSL_GUARDED_BY(mutex_) = false;

  // Only thread_ uses these seven.
  ControlClient client_;
  std::map<Preemption, TimePoint> preemption_retry_times_;
  std::deque<WatchUpdate> pending_updates_;
  std::optional<std::vector<proto::HostRecord>> live_hosts_;
  std::optional<QueueView> view_;
  QueuePolicy policy_;
  TimePoint next_step_time_;

  StepThread thread_;
  const HostDirectory::Subscription host_subscription_;
  // In this order, so that the listings arrive before the first evaluation.
  const std::unique_ptr<EtcdWatch> image_watch_;
  const std::unique_ptr<EtcdWatch> watch_;
};

}  // namespace flockfork
