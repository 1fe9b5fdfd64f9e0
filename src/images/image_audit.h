#pragma once

#include <set>
#include <thread>

#include "images/opened_image.h"

namespace flockfork {

// Reconciles this host's replicas and cached copies of stored images with etcd, on a thread of its
// own, and restores the replicas that have damaged blocks. ImageRepair replaces missing ones.
class ImageAudit {
 public:
  ImageAudit(const ClusterContext& context, OpenedImages& opened_images)
      : context_(context),
        opened_images_(opened_images),
        thread_(std::bind_front(&ImageAudit::RunPasses, this)) {}

  // Removes every copy of an image without a record. Otherwise deletes only a replica of at least
  // `min_surplus_age` that two other hosts have replaced. Thread-safe.
  absl::Status DeleteObsoleteCopies(const std::string& image_id, Duration min_surplus_age) const;

 private:
  absl::Status RemoveAllCopies(const std::string& image_id) const;
  void RunPasses(const std::stop_token& stop_token) const;
  std::set<std::string> ListLocalImages() const;
  absl::Status RestoreDamagedReplicas(const std::string& image_id,
                                      const std::stop_token& stop_token) const;

  const ClusterContext& context_;
  OpenedImages& opened_images_;
  std::jthread thread_;
};

}  // namespace flockfork
