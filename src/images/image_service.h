#pragma once

#include <absl/synchronization/mutex.h>

#include <list>
#include <memory>

#include "cluster/cluster_context.h"
#include "images/image_audit.h"
#include "images/opened_image.h"
#include "proto/image_service.grpc.pb.h"

namespace flockfork {

class ForkTable;

// This host's part in the pool's stored images: it launches them, and audits its copies of them.
// Thread-safe.
class ImageService final : public proto::StoredImages::Service {
 public:
  ImageService(const ClusterContext& context, ForkTable& table)
      : context_(context), table_(table) {}

  const ClusterContext& GetContext() const { return context_; }
  OpenedImages& GetOpenedImages() { return opened_images_; }

  grpc::Status LaunchImage(grpc::ServerContext* context, const proto::LaunchImageRequest* request,
                           proto::ImageReply* reply) override;
  grpc::Status AuditImage(grpc::ServerContext* context, const proto::AuditImageRequest* request,
                          proto::ImageReply* reply) override;

 private:
  // Returns the ID of the fork, which can still be queued.
  absl::StatusOr<std::string> StartFork(const proto::LaunchImageRequest& request);

  const ClusterContext& context_;
  ForkTable& table_;
  OpenedImages opened_images_{context_};
  ImageAudit audit_{context_, opened_images_};
};

}  // namespace flockfork
