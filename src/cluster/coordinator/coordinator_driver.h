// Runs one host's part in the coordination of one fork.
#pragma once

#include <memory>
#include <optional>
#include <thread>

#include "cluster/cluster_context.h"
#include "cluster/fork_image.h"
#include "cluster/fork_view.h"

namespace flockfork {

class PoolCoordinatorIo;
class TakeoverMonitor;

// Owns the thread that polls a Coordinator while the fork record names this host, and a
// TakeoverMonitor otherwise. That thread waits for nothing but events. Thread-safe.
class CoordinatorDriver {
 public:
  // Does not block, and `view` may be in any state. `call_time` is that of ff_fork, known only on
  // the parent's host.
  CoordinatorDriver(const ClusterContext& context, const std::string& fork_id,
                    std::shared_ptr<const ForkImage> image, std::shared_ptr<ForkView> view,
                    std::optional<TimePoint> call_time);
  // Waits for store writes in progress.
  ~CoordinatorDriver();

  // Call after each ForkView::ApplyState. Never blocks.
  void NotifyStateChange();

 private:
  void RunStateMachines(const std::stop_token& stop_token);
  // Returns once this host no longer coordinates the epoch of `record`.
  void CoordinateEpoch(const proto::ForkRecord& record, TakeoverMonitor& takeover_monitor,
                       const std::stop_token& stop_token);
  // Returns the time of the next call.
  TimePoint RecordSnapshotState(const ForkState& state);
  bool IsCoordinator(const ForkState& state) const;

  const ClusterContext& context_;
  const std::shared_ptr<const ForkImage> image_;
  const std::shared_ptr<ForkView> view_;
  const std::optional<TimePoint> call_time_;
  const std::unique_ptr<PoolCoordinatorIo> io_;
  std::jthread thread_;  // Last, because it uses the members above.
};

}  // namespace flockfork
