#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/peer_identity.h"
#include "maintenance/host_context.h"
#include "store/parent_catalog.h"

namespace flockfork {

// Fails if `host_name` is draining: it is about to leave, with the parent's process or files.
absl::Status CheckAcceptsNewParent(EtcdClient& etcd, const std::string& host_name);
absl::Status MakeNameInUseError(const proto::ParentRecord& holder);
absl::Status MakeParentNotFoundError(uid_t owner_uid, const std::string& name);
// A parent's tasks have its files and its network, so a container may use only its own parents.
absl::Status CheckParentIsVisible(const proto::ParentRecord& record,
                                  const std::string& container_id);

// The resident parents of the whole pool. etcd maps an attached one to a host, and that host is
// asked whether the parent exists, so neither a restart nor an expired lease has to be recorded.
class ParentDirectory {
 public:
  // `container_id` is the caller's, and restricts ListParents and CallParent.
  explicit ParentDirectory(const HostContext& context, std::string container_id = "")
      : context_(context), container_id_(std::move(container_id)), catalog_(context.etcd) {}

  // Writes or renews `record`. Returns AlreadyExists if its name belongs to another parent, unless
  // that has ended or its host neither answers nor holds a lease.
  absl::Status ClaimName(const proto::ParentRecord& record);

  // Returns the parents that are at their fork point and that `caller` may see.
  absl::StatusOr<std::vector<proto::ParentStatus>> ListParents(const PeerIdentity& caller);

  // Passes `payload` at most once to the parent `name` of `owner_uid`, and waits for its response
  // until `is_canceled` returns true.
  absl::StatusOr<std::string> CallParent(uid_t owner_uid, const std::string& name,
                                         const std::string& payload,
                                         const std::function<bool()>& is_canceled);

 private:
  absl::StatusOr<proto::ParentStatus> ProbeParent(const proto::ParentRecord& record) const;
  // Waits through a restart of the parent's daemon.
  absl::StatusOr<proto::ParentRecord> FindParent(uid_t owner_uid, const std::string& name);
  bool MayHoldLease(const proto::HostReference& host) const;

  const HostContext& context_;
  const std::string container_id_;
  ParentCatalog catalog_;
};

}  // namespace flockfork
