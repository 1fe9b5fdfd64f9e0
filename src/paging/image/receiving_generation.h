#pragma once

#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <atomic>
#include <memory>
#include <thread>

#include "paging/generation.h"
#include "paging/image/received_image.h"
#include "paging/pager_context.h"
#include "transport/transport.h"

namespace flockfork {

// The generation on the host of a clone or of a standby. It owns the thread that copies received
// pages to a new standby's copy.
class ReceivingGeneration final : public Generation,
                                  public std::enable_shared_from_this<ReceivingGeneration> {
 public:
  static absl::StatusOr<std::shared_ptr<Generation>> Open(GenerationConfig config,
                                                          Transport& transport,
                                                          PagerContext& context);

  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override;
  void UpdateGroup(PeerGroup group) override;
  void SetSourceLossReason(const std::string& reason) override {
    image_->GetSourceTimeout().SetLossReason(reason);
  }
  absl::Status StartStandbyCopyOnDisk(const std::filesystem::path& directory,
                                      uint64_t min_free_bytes) override;
  bool IsComplete() const override;
  bool NeedsSpliceHelper() const override { return image_->GetCacheFiller().CanShareBlocks(); }
  absl::StatusOr<std::unique_ptr<CloneMemory>> AttachClone(
      CloneUserfaultfds userfaultfds, pid_t pid, int kill_pidfd,
      std::function<void(absl::Status)> on_failure) override;

 private:
  ReceivingGeneration(std::unique_ptr<ReceivedImage> image, Endpoint endpoint,
                      PagerContext& context)
      : endpoint_(endpoint), context_(context), image_(std::move(image)) {}

  bool IsServer(const PeerGroup& group) const;

  // Ends the standby role if `copy` is null.
  void ReplaceStandbyCopy(std::unique_ptr<SavedPages> copy) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const Endpoint endpoint_;
  PagerContext& context_;
  const std::unique_ptr<ReceivedImage> image_;
  std::unique_ptr<Session> session_;
  std::atomic<bool> are_earlier_pages_saved_ = false;
  absl::Mutex mutex_;
  bool is_standby_ ABSL_GUARDED_BY(mutex_) = false;
  std::jthread save_thread_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
