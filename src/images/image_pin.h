#pragma once

#include <thread>

#include "cluster/cluster_context.h"
#include "store/image_catalog.h"

namespace flockfork {

// Keeps an image for as long as this object exists. If the daemon ends first, the pin stays for a
// few minutes, within which a pin with the same ID can take it over.
class ImagePin {
 public:
  ImagePin(const ClusterContext& context, uint64_t pin_id);
  ImagePin(const ImagePin&) = delete;
  // Also deletes the image if this was its last pin.
  ~ImagePin();

  // Call one of these until it succeeds.
  absl::Status CreateImage(const proto::StoredImageRecord& record);
  absl::Status PinImage(const std::string& image_id, uid_t owner_uid);

 private:
  absl::StatusOr<int64_t> GrantLease() const;
  absl::Status WritePin(const std::string& image_id, uid_t owner_uid) const;
  void StartRenewal(const std::string& image_id, uid_t owner_uid);

  const ClusterContext& context_;
  const std::string pin_name_;
  std::string image_id_;  // Empty until the image is pinned.
  std::jthread renewal_thread_;
};

}  // namespace flockfork
