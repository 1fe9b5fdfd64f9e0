#pragma once

#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <functional>
#include <memory>
#include <thread>

#include "paging/clone_memory.h"
#include "paging/fault/fault_handler.h"
#include "paging/image/received_image.h"

namespace flockfork {

// Connects one clone's fault handler to a received image, and records the progress of delivery.
class AttachedClone final : public CloneMemory {
 public:
  // See Generation::AttachClone. The clone is killed if this fails.
  static absl::StatusOr<std::unique_ptr<CloneMemory>> Create(
      std::shared_ptr<ReceivedImage> image, PagerContext& context, CloneUserfaultfds userfaultfds,
      pid_t pid, int kill_pidfd, std::function<void(absl::Status)> on_failure);

  ~AttachedClone() override;

  void Prefetch(AddressRange range) override;
  void ZeroUnfetchedPages(AddressRange range) override;
  absl::Status InstallResumePages(const std::string& encoded) override;
  bool WaitForServer(Duration timeout) const override { return image_->WaitForServer(timeout); }
  absl::StatusOr<InheritedMemory> DescribeProcess(uint64_t marker_address) const override;
  absl::Status DetectForeignCollapse() const override { return handler_->DetectForeignCollapse(); }
  void SetCpuThrottle(CpuThrottle throttle) override {
    handler_->SetCpuThrottle(std::move(throttle));
  }
  proto::PagingSummary GetSummary() const override;

 private:
  explicit AttachedClone(std::shared_ptr<ReceivedImage> image) : image_(std::move(image)) {}

  proto::PagingSummary::Sample TakeSample() const;
  void RecordSample();

  const std::shared_ptr<ReceivedImage> image_;
  const TimePoint start_time_ = Clock::now();
  mutable absl::Mutex mutex_;
  std::vector<proto::PagingSummary::Sample> samples_ ABSL_GUARDED_BY(mutex_);
  uint32_t sample_interval_ms_ ABSL_GUARDED_BY(mutex_) = 50;
  AddressSpace* clone_space_ = nullptr;  // Stays valid while `handler_` stops its thread.
  std::unique_ptr<FaultHandler> handler_;
  std::jthread copy_thread_;
};

}  // namespace flockfork
