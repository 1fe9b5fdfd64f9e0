#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "paging/generation.h"
#include "paging/image/received_image.h"
#include "paging/pager_context.h"
#include "transport/transport.h"

namespace flockfork {

// The generation on the host of a clone or of a standby.
class ReceivingGeneration final : public Generation,
                                  public std::enable_shared_from_this<ReceivingGeneration> {
 public:
  static absl::StatusOr<std::shared_ptr<Generation>> Open(GenerationConfig config,
                                                          Transport& transport,
                                                          SharedImageTable& shared_images,
                                                          PagerContext& context);
  ~ReceivingGeneration() override { image_->DetachSession(); }

  absl::Status ReadPagesUntilStopped(PageIndex first_page, std::span<std::byte> destination,
                                     const std::stop_token& stop_token) override;
  void UpdateGroup(PeerGroup group) override;
  void SetSourceLossReason(const std::string& reason) override {
    image_->GetSourceTimeout().SetLossReason(reason);
  }
  void AddReopenedPages(PageRange range, const std::shared_ptr<PageSource>& source) override {
    image_->AddReopenedPages(range, source);
  }
  void CopyPagesToFile(const std::vector<PageRange>& ranges, UniqueFd&& file) override {
    image_->CopyPagesToFile(ranges, std::move(file));
  }
  bool IsComplete() const override {
    return image_->IsStandby() && session_->IsComplete() && image_->IsFileCopyComplete();
  }
  bool HasServerReportedMiss() const override { return session_->HasServerReportedMiss(); }
  bool IsHelpingColdHost() const override { return session_->IsHelpingColdHost(); }
  ImageMapping DescribeImageMapping() const override {
    return image_->GetHostImage().DescribeMapping();
  }
  absl::StatusOr<std::unique_ptr<CloneMemory>> AttachClone(
      CloneUserfaultfds userfaultfds, pid_t pid, int kill_pidfd,
      std::function<void(absl::Status)> on_failure) override;

 private:
  ReceivingGeneration(std::unique_ptr<ReceivedImage> image, Endpoint endpoint,
                      PagerContext& context)
      : endpoint_(endpoint), context_(context), image_(std::move(image)) {}

  bool IsServer(const PeerGroup& group) const;

  const Endpoint endpoint_;
  PagerContext& context_;
  const std::unique_ptr<ReceivedImage> image_;
  std::unique_ptr<Session> session_;
};

}  // namespace flockfork
