#pragma once

#include <set>
#include <thread>

#include "images/opened_image.h"
#include "results/data_directory.h"

namespace flockfork {

// Reconciles this host's replicas and cached copies of stored images with etcd, on a thread of its
// own, and restores the replicas that have damaged blocks. ImageRepair replaces missing ones.
class ImageAudit {
 public:
  ImageAudit(const ClusterContext& context, OpenedImages& opened_images)
      : context_(context),
        opened_images_(opened_images),
        thread_(std::bind_front(&ImageAudit::RunPasses, this)) {}

  // Applies maintenance/replica_rules.h to the copies of one image. It deletes a replica that other
  // hosts have replaced once it is `min_surplus_age` old. Thread-safe.
  absl::Status ReconcileCopies(const std::string& image_id, Duration min_surplus_age,
                               const std::stop_token& stop_token = {}) const;

 private:
  // Runs within DeleteFileIf. Returns whether `file` is obsolete.
  absl::StatusOr<bool> ReconcileReplica(const std::string& image_id,
                                        const DataDirectory::Entry& file, Duration min_surplus_age,
                                        const std::stop_token& stop_token) const;
  // The same for a version of the added files that `record` does not list.
  absl::StatusOr<bool> ReconcileVersion(const proto::StoredImageRecord& record,
                                        const DataDirectory::Entry& file,
                                        const std::stop_token& stop_token) const;
  absl::Status RemoveAllCopies(const std::string& image_id) const;
  void RunPasses(const std::stop_token& stop_token) const;
  std::set<std::string> ListLocalImages() const;
  absl::Status RestoreDamagedReplicas(const std::string& image_id,
                                      const std::stop_token& stop_token) const;

  const ClusterContext& context_;
  OpenedImages& opened_images_;
  const TimePoint start_time_ = Clock::now();
  std::jthread thread_;
};

}  // namespace flockfork
