#pragma once

#include <future>
#include <map>
#include <stop_token>

#include "images/image_replicas.h"

namespace flockfork {

// A duty of the pool's janitor. Deletes the images without a pin, and replaces the replicas that
// are missing, or whose hosts are down or draining. The added files follow the image file. Each
// copy has a thread of its own.
class ImageRepair {
 public:
  explicit ImageRepair(const ClusterContext& context) : context_(context) {}

  // Call periodically. The destructor waits for the copies, which `stop_token` cancels.
  absl::Status RunPass(const std::stop_token& stop_token);

 private:
  using LiveHosts = std::map<std::string, proto::HostRecord>;

  struct ReplicaState {
    TimePoint loss_time = TimePoint::max();  // Set while its host is down.
    uint64_t probed_incarnation = 0;
    TimePoint next_probe_time;
  };
  struct ImageState {
    std::map<std::pair<uint32_t, std::string>, ReplicaState> replicas;  // By part and host name.
    std::future<absl::Status> move;                                     // Valid while it runs.
    size_t failure_count = 0;  // Since the last successful move.
  };

  void StartMoveIfDue(const ImageCatalog::Entry& entry, const LiveHosts& hosts, ImageState& image,
                      const std::stop_token& stop_token);
  bool IsReplicaLost(const proto::ResultReference& part, const std::string& host_name,
                     const LiveHosts& hosts, ReplicaState& replica) const;

  const ClusterContext& context_;
  std::map<std::string, ImageState> images_;
};

}  // namespace flockfork
