#pragma once

#include <memory>

#include "base/step_thread.h"
#include "cluster/cluster_context.h"
#include "cluster/fork_image.h"
#include "cluster/fork_view.h"
#include "cluster/host/fork_allocation.h"

namespace flockfork {

// Opens one fork's generation on this host. Its thread keeps the page group equal to the fork's
// records. Thread-safe.
class LocalImage {
 public:
  LocalImage(const ClusterContext& context, const ForkView& view, const ForkAllocation& allocation)
      : context_(context), view_(view), allocation_(allocation) {}

  // These three can take time proportional to the image's size. If the image is open already, the
  // first two apply `group` to it.
  absl::Status OpenImage(const proto::GenerationSpec& spec, const proto::PageGroup& group);
  // Also makes this host a server of every group until EndStandby.
  absl::Status OpenImageAsStandby(const proto::GenerationSpec& spec, const proto::PageGroup& group);
  void EndStandby();

  // The following do not block. The image is null unless it is open.
  std::shared_ptr<const ForkImage> GetImage() const;
  // Returns the previous image, whose destruction can block.
  std::shared_ptr<const ForkImage> ExchangeImage(std::shared_ptr<const ForkImage> image);
  void NotifyStateChange();

  void StopThread() { thread_.StopThread(); }

 private:
  absl::Status OpenOrUpdateImage(const proto::GenerationSpec& spec, const proto::PageGroup& group)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(operation_mutex_);
  void ApplyGroup(const ForkImage& image, proto::PageGroup group)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(operation_mutex_);
  TimePoint ApplyRecordedGroup();

  const ClusterContext& context_;
  const ForkView& view_;
  const ForkAllocation& allocation_;
  std::atomic<bool> has_state_changed_ = false;

  absl::Mutex operation_mutex_;
  bool is_standby_ ABSL_GUARDED_BY(operation_mutex_) = false;
  mutable absl::Mutex mutex_ ABSL_ACQUIRED_AFTER(operation_mutex_);
  std::shared_ptr<const ForkImage> image_ ABSL_GUARDED_BY(mutex_);

  StepThread thread_{"ff-image", [this] { return ApplyRecordedGroup(); }};
};

}  // namespace flockfork
