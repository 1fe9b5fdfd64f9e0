// Tells the pool which images this host holds.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/step_thread.h"
#include "paging/resident_image.h"
#include "store/image_listings.h"

namespace flockfork {

class HostRegistry;

// Decides when the host's listings are rewritten. A fork of an index that is warm already causes no
// write. Not thread-safe.
class ImagePublicationPolicy {
 public:
  // Returns the listings to write, as for WriteImageListings, and assumes that they are written.
  HostImageListings TakeChanges(std::span<const ResidentImage> images, TimePoint now);
  // Makes TakeChanges return the affinity keys of `changes` again.
  void RecordFailedWrite(const HostImageListings& changes);

 private:
  HostImageListings published_;
  uint64_t image_bytes_ = 0;
  TimePoint last_change_time_;
  TimePoint next_totals_time_;
};

// Keeps the host's ImageListing keys current. Thread-safe.
class ImagePublisher {
 public:
  ImagePublisher(EtcdClient& etcd, const HostRegistry& registry,
                 std::function<std::vector<ResidentImage>()> list_images);

  // Shortens the delay until a change is noticed. Never blocks.
  void RequestCheck() { thread_.RequestStep(); }

 private:
  TimePoint PublishChanges();

  EtcdClient& etcd_;
  const HostRegistry& registry_;
  const std::function<std::vector<ResidentImage>()> list_images_;
  int64_t lease_id_ = 0;
  ImagePublicationPolicy policy_;  // For lease_id_.
  TimePoint next_write_time_;
  StepThread thread_;
};

}  // namespace flockfork
