#include "paging/image/receiving_generation.h"

#include <absl/algorithm/container.h>

#include <utility>

#include "base/status.h"
#include "paging/image/attached_clone.h"

namespace flockfork {

absl::StatusOr<std::shared_ptr<Generation>> ReceivingGeneration::Open(
    GenerationConfig config, Transport& transport, SharedImageTable& shared_images,
    PagerContext& context) {
  if (config.image_id.empty()) config.image_id = {config.secret.id.begin(), config.secret.id.end()};
  FF_ASSIGN_OR_RETURN(auto opened_image, context.cache.OpenImage(config));
  auto shared_image = shared_images.AcquireImage(
      opened_image.image, context.disk_cache.OpenFile(config, opened_image.image), context);
  auto new_image =
      std::make_unique<ReceivedImage>(std::move(opened_image), std::move(shared_image), context);
  ReceivedImage& image = *new_image;
  const std::shared_ptr<ReceivingGeneration> generation(
      new ReceivingGeneration(std::move(new_image), transport.GetEndpoint(), context));
  image.SetStandby(generation->IsServer(config.group));
  const std::vector<PageRange> present_ranges = image.ListLocalRanges();
  FF_ASSIGN_OR_RETURN(generation->session_,
                      transport.OpenSession({.secret = config.secret,
                                             .image = image.GetIndex().GetShape(),
                                             .group = std::move(config.group),
                                             .sink = &image,
                                             .has_cached_pages = image.HasSourceImages(),
                                             .present_ranges = present_ranges}));
  image.AttachSession(*generation->session_, present_ranges);
  return generation;
}

absl::Status ReceivingGeneration::ReadPagesUntilStopped(PageIndex first_page,
                                                        std::span<std::byte> destination,
                                                        const std::stop_token& stop_token) {
  return image_->ReadPages({first_page, destination}, stop_token);
}

void ReceivingGeneration::UpdateGroup(PeerGroup group) {
  image_->SetStandby(IsServer(group));
  session_->UpdateGroup(std::move(group));
}

absl::StatusOr<std::unique_ptr<CloneMemory>> ReceivingGeneration::AttachClone(
    CloneUserfaultfds userfaultfds, pid_t pid, int kill_pidfd,
    std::function<void(absl::Status)> on_failure) {
  return AttachedClone::Create({shared_from_this(), image_.get()}, context_,
                               std::move(userfaultfds), pid, kill_pidfd, std::move(on_failure));
}

bool ReceivingGeneration::IsServer(const PeerGroup& group) const {
  return absl::c_linear_search(group.servers, endpoint_);
}

}  // namespace flockfork
