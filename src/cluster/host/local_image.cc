#include "cluster/host/local_image.h"

#include <utility>

#include "base/status.h"
#include "config/daemon_config.h"
#include "files/generation_files.h"

namespace flockfork {

absl::Status LocalImage::OpenImage(const proto::GenerationSpec& spec,
                                   const proto::PageGroup& group) {
  const absl::MutexLock operation_lock(&operation_mutex_);
  return OpenOrUpdateImage(spec, group);
}

absl::Status LocalImage::OpenImageAsStandby(const proto::GenerationSpec& spec,
                                            const proto::PageGroup& group) {
  const absl::MutexLock operation_lock(&operation_mutex_);
  const bool was_standby = std::exchange(is_standby_, true);
  absl::Status status = OpenOrUpdateImage(spec, group);
  if (!status.ok()) is_standby_ = was_standby;
  return status;
}

void LocalImage::EndStandby() {
  const absl::MutexLock operation_lock(&operation_mutex_);
  is_standby_ = false;
}

std::shared_ptr<const ForkImage> LocalImage::GetImage() const {
  const absl::MutexLock lock(&mutex_);
  return image_;
}

std::shared_ptr<const ForkImage> LocalImage::ExchangeImage(std::shared_ptr<const ForkImage> image) {
  const absl::MutexLock lock(&mutex_);
  return std::exchange(image_, std::move(image));
}

void LocalImage::NotifyStateChange() {
  has_state_changed_ = true;
  thread_.RequestStep();
}

absl::Status LocalImage::OpenOrUpdateImage(const proto::GenerationSpec& spec,
                                           const proto::PageGroup& group) {
  has_state_changed_ = false;  // A state that arrived before `group` must not replace it.
  if (const auto image = GetImage()) {
    ApplyGroup(*image, group);
    return absl::OkStatus();
  }
  FF_ASSIGN_OR_RETURN(
      auto image, OpenForkImage(context_.pager, context_.files, spec, group, /*snapshot=*/nullptr));
  ExchangeImage(std::move(image));
  return absl::OkStatus();
}

void LocalImage::ApplyGroup(const ForkImage& image, proto::PageGroup group) {
  // `group` can predate this host's standby role, and would then end it.
  if (is_standby_) *group.add_servers() = context_.this_host;
  image.generation->UpdateGroup(ToPeerGroup(group));
  if (image.files != nullptr) image.files->UpdateGroup(group.servers(), group.receivers());
}

TimePoint LocalImage::ApplyRecordedGroup() {
  const absl::MutexLock operation_lock(&operation_mutex_);
  const bool has_state_changed = has_state_changed_.exchange(false);
  const std::shared_ptr<const ForkImage> image = GetImage();
  const SharedForkState state = view_.GetState();
  if (image == nullptr) return TimePoint::max();
  image->generation->SetSourceLossReason(state->record.source_loss_reason());
  if (has_state_changed && state->record.phase() == proto::ForkRecord::COMMITTED) {
    proto::PageGroup group = GetPageGroup(*state);
    if (allocation_.GetUsage().clone_count > 0) *group.add_receivers() = context_.this_host;
    ApplyGroup(*image, std::move(group));
  }
  return TimePoint::max();
}

}  // namespace flockfork
