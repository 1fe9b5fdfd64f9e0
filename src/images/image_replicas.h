// The replicas of a stored image, which are those of results with the image's ID as their fork ID.
#pragma once

#include <string>
#include <vector>

#include "cluster/cluster_context.h"
#include "proto/results.pb.h"
#include "results/replica_placement.h"
#include "store/image_catalog.h"

namespace flockfork {

// The part with the files that clones have read since the capture. It has the hosts of part 0, so
// that either of them suffices for a job, and gets a new version from time to time.
inline constexpr int kAddedFilesPartIndex = 1;

ImageCatalog GetImageCatalog(const ClusterContext& context);

std::vector<proto::ResultReference> ListParts(const proto::StoredImageRecord& record);

// Checks the header and the size of a replica. Returns DataLoss if the host certainly lacks it.
absl::Status ProbeReplica(const ClusterContext& context, const proto::ResultReference& part,
                          const std::string& host_name);
// Returns the number of listed hosts that are up and pass that check.
int CountLiveReplicas(const ClusterContext& context, const proto::ResultReference& part);

// Lists `target` for `part` in place of `old_name`. Either name can be empty. Returns Aborted if
// the digest or the hosts of that part have changed, and the errors of
// ReplicaPlacement::CheckTarget.
absl::Status ReplacePartHost(const ClusterContext& context, const proto::ResultReference& part,
                             const std::string& old_name, const MoveTarget& target);

// Returns the hosts of the image file that are up, not draining, and not listed for `part`.
std::vector<proto::HostReference> ListPreferredHosts(const ClusterContext& context,
                                                     const proto::StoredImageRecord& record,
                                                     const proto::ResultRecord& part);

// Makes `host` delete its obsolete copies. A host that misses the call does so in its next audit.
void RequestAudit(const ClusterContext& context, const proto::HostReference& host,
                  const std::string& image_id);

// Deletes the record of an image without a pin, and then its copies on all hosts that are up.
absl::Status DeleteImageIfUnpinned(const ClusterContext& context, const std::string& image_id);

}  // namespace flockfork
