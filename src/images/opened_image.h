#pragma once

#include <absl/synchronization/mutex.h>

#include <list>

#include "cluster/cluster_context.h"
#include "cluster/launch/captured_image.h"
#include "cluster/launch/fork_request.h"
#include "proto/image_calls.pb.h"
#include "proto/stored_image.pb.h"

namespace flockfork {

class ImageFilePages;
class ImageFiles;
struct SegmentBudget;

// A stored image that is ready for launches. Its pages come from this host's replica if that is
// intact, and otherwise from another host's.
struct OpenedImage {
  absl::StatusOr<ForkRequest> MakeForkRequest(const proto::ImageCall::Launch& launch) const;
  // Concurrent launches share the decoded blocks, which end with the last of them.
  SharedCapturedImage AcquireImage() const;

  std::string image_id;
  SharedCapturedImage image;  // Without `pages`.
  std::shared_ptr<ImageFilePages> pages;
  std::string program_description;
  std::string default_clone_hosts;
  std::shared_ptr<ImageFiles> files;
};

// The images that this host has used last. Thread-safe.
class OpenedImages {
 public:
  explicit OpenedImages(const ClusterContext& context);

  absl::StatusOr<std::shared_ptr<const OpenedImage>> OpenImage(
      const proto::StoredImageRecord& record);
  std::vector<std::string> ListImageIds() const;
  void CloseImage(const std::string& image_id);

 private:
  std::shared_ptr<const OpenedImage> FindImage(const std::string& image_id);

  const ClusterContext& context_;
  const std::shared_ptr<SegmentBudget> segment_budget_;
  mutable absl::Mutex mutex_;
  std::list<std::shared_ptr<const OpenedImage>> images_ ABSL_GUARDED_BY(mutex_);  // Newest first.
};

}  // namespace flockfork
