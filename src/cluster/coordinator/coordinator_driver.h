#pragma once

#include <memory>
#include <optional>

#include "base/step_thread.h"
#include "cluster/coordinator/coordinator.h"
#include "cluster/coordinator/succession.h"

namespace flockfork {

// On a thread of its own, coordinates a committed fork while its record names this host, and
// otherwise decides when to take over. Thread-safe; only the destructor blocks.
class CoordinatorDriver {
 public:
  // `call_time` is that of ff_fork, known only on the parent's host.
  CoordinatorDriver(const ClusterContext& context, std::shared_ptr<const ForkImage> image,
                    std::shared_ptr<ForkView> view, std::optional<TimePoint> call_time)
      : context_(context), image_(std::move(image)), view_(std::move(view)), call_time_(call_time) {
    thread_.RequestStep();
  }
  ~CoordinatorDriver() { thread_.StopThread(); }

  void NotifyStateChange() { thread_.RequestStep(); }

 private:
  TimePoint RunStep();

  const ClusterContext& context_;
  const std::shared_ptr<const ForkImage> image_;
  const std::shared_ptr<ForkView> view_;
  const std::optional<TimePoint> call_time_;
  // Outlives coordinator_, which requests steps until it is destroyed.
  StepThread thread_{"ff-coordinator", [this] { return RunStep(); }};
  std::unique_ptr<Coordinator> coordinator_;
  Succession succession_{context_, *view_};
};

}  // namespace flockfork
