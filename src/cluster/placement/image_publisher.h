// Tells the pool which images this host holds.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/step_thread.h"
#include "paging/resident_image.h"
#include "proto/records.pb.h"

namespace flockfork {

class EtcdClient;
class HostRegistry;

// Decides when the host's record is rewritten. A fork of an index that is warm already causes no
// write. Not thread-safe.
class ImagePublicationPolicy {
 public:
  // Returns the value that should replace `published`, if any.
  std::optional<proto::ResidentImages> FindUpdate(std::span<const ResidentImage> images,
                                                  const proto::ResidentImages& published,
                                                  TimePoint now);

 private:
  uint64_t image_bytes_ = 0;
  TimePoint last_change_time_;
};

// Keeps HostRecord.images current. Thread-safe.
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
  ImagePublicationPolicy policy_;
  int64_t lease_id_ = 0;
  proto::ResidentImages published_;  // Under lease_id_.
  TimePoint next_write_time_;
  StepThread thread_;
};

}  // namespace flockfork
