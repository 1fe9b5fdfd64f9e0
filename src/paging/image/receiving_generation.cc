#include "paging/image/receiving_generation.h"

#include <absl/algorithm/container.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/status.h"
#include "paging/image/attached_clone.h"

namespace flockfork {

absl::StatusOr<std::shared_ptr<Generation>> ReceivingGeneration::Open(GenerationConfig config,
                                                                      Transport& transport,
                                                                      PagerContext& context) {
  FF_ASSIGN_OR_RETURN(auto new_image,
                      ReceivedImage::Create(std::move(config.layout), config.owner_uid, context));
  ReceivedImage& image = *new_image;
  const std::shared_ptr<ReceivingGeneration> generation(
      new ReceivingGeneration(std::move(new_image), transport.GetEndpoint(), context));
  if (generation->IsServer(config.group)) {
    FF_ASSIGN_OR_RETURN(auto copy,
                        SavedPages::CreateInMemory(image.GetIndex(), PageSize::kHuge, context));
    image.SetStandbyCopy(std::move(copy));
    const absl::MutexLock lock(&generation->mutex_);
    generation->is_standby_ = true;
    generation->are_earlier_pages_saved_ = true;
  }
  FF_ASSIGN_OR_RETURN(generation->session_,
                      transport.OpenSession({.secret = config.secret,
                                             .image = image.GetIndex().GetShape(),
                                             .group = std::move(config.group),
                                             .sink = &image,
                                             .has_cached_pages = image.HasCachedPages()}));
  image.SetSession(generation->session_.get());
  return generation;
}

absl::Status ReceivingGeneration::ReadPages(PageIndex first_page,
                                            std::span<std::byte> destination) {
  return image_->ReadPages({first_page, destination});
}

void ReceivingGeneration::UpdateGroup(PeerGroup group) {
  const absl::MutexLock lock(&mutex_);
  if (is_standby_ && !IsServer(group)) {
    ReplaceStandbyCopy(nullptr);
  } else if (!is_standby_ && IsServer(group)) {
    auto copy = SavedPages::CreateInMemory(image_->GetIndex(), PageSize::kHuge, context_);
    if (copy.ok()) {
      ReplaceStandbyCopy(*std::move(copy));
    } else {
      spdlog::warn("the standby has no copy: {}", copy.status().ToString());
    }
  }
  session_->UpdateGroup(std::move(group));
}

absl::Status ReceivingGeneration::StartStandbyCopyOnDisk(const std::filesystem::path& directory,
                                                         uint64_t min_free_bytes) {
  FF_ASSIGN_OR_RETURN(auto copy,
                      SavedPages::CreateOnDisk(image_->GetIndex(), directory, min_free_bytes));
  const absl::MutexLock lock(&mutex_);
  ReplaceStandbyCopy(std::move(copy));
  return absl::OkStatus();
}

bool ReceivingGeneration::IsComplete() const {
  // A failure is checked last, so that it covers every page that the session counts.
  return are_earlier_pages_saved_ && session_->IsComplete() && !image_->HasSaveFailed();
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

void ReceivingGeneration::ReplaceStandbyCopy(std::unique_ptr<SavedPages> copy) {
  save_thread_ = {};
  are_earlier_pages_saved_ = false;
  is_standby_ = copy != nullptr;
  image_->SetStandbyCopy(std::move(copy));
  if (!is_standby_) return;
  save_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "ff-page-save");
    image_->SaveEarlierPages(stop_token);
    are_earlier_pages_saved_ = !stop_token.stop_requested();
  });
}

}  // namespace flockfork
