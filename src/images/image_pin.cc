#include "images/image_pin.h"

#include "base/sleep.h"
#include "images/image_replicas.h"
#include "maintenance/host_context.h"
#include "store/fork_store.h"

namespace flockfork {
namespace {

constexpr std::chrono::seconds kPinTtl = 3min;
constexpr Duration kRenewalInterval = 1min;

}  // namespace

ImagePin::ImagePin(const ClusterContext& context, uint64_t pin_id)
    : context_(context), pin_name_(absl::StrFormat("process-%016x", pin_id)) {}

ImagePin::~ImagePin() {
  renewal_thread_ = {};
  // After a failure, the pin expires and the janitor deletes the image.
  if (!image_id_.empty() &&
      GetImageCatalog(context_).RemovePin(image_id_, pin_name_, GetEtcdDeadline()).ok()) {
    DeleteImageIfUnpinned(context_, image_id_).IgnoreError();
  }
}

absl::Status ImagePin::CreateImage(const proto::StoredImageRecord& record) {
  FF_ASSIGN_OR_RETURN(const int64_t lease_id, GrantLease());
  FF_RETURN_IF_ERROR(
      GetImageCatalog(context_).CreateImage(record, pin_name_, lease_id, GetEtcdDeadline()));
  StartRenewal(record.image_id(), record.owner_uid());
  return absl::OkStatus();
}

absl::Status ImagePin::PinImage(const std::string& image_id, uid_t owner_uid) {
  FF_RETURN_IF_ERROR(WritePin(image_id, owner_uid));
  StartRenewal(image_id, owner_uid);
  return absl::OkStatus();
}

absl::StatusOr<int64_t> ImagePin::GrantLease() const {
  return context_.forks.GetEtcdClient().GrantLease(kPinTtl, GetEtcdDeadline());
}

absl::Status ImagePin::WritePin(const std::string& image_id, uid_t owner_uid) const {
  FF_ASSIGN_OR_RETURN(const int64_t lease_id, GrantLease());
  return GetImageCatalog(context_).AddPin(image_id, owner_uid, pin_name_, GetEtcdDeadline(),
                                          lease_id);
}

void ImagePin::StartRenewal(const std::string& image_id, uid_t owner_uid) {
  image_id_ = image_id;
  renewal_thread_ = std::jthread([this, owner_uid](const std::stop_token& stop_token) {
    while (SleepUnlessStopped(kRenewalInterval, stop_token)) {
      WritePin(image_id_, owner_uid).IgnoreError();
    }
  });
}

}  // namespace flockfork
