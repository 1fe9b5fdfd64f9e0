#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/records.pb.h"
#include "store/etcd/etcd_client.h"
#include "store/host_status.h"

namespace flockfork {

// A cached view of the hosts that hold a lease. It watches etcd only while it is in use, so an
// idle daemon receives no events. Thread-safe.
class HostDirectory {
 public:
  // No callback runs once the last copy is destroyed. That waits for a callback in progress, so
  // it must not happen under a lock that the callback takes.
  using Subscription = std::shared_ptr<void>;

  explicit HostDirectory(EtcdClient& etcd);
  ~HostDirectory();

  // Sorted by name; includes draining hosts. Blocks only until there is a view that has the write
  // of `min_revision`, which must be 1 or the revision of a key under kDirectoryPrefix.
  absl::StatusOr<std::vector<proto::HostRecord>> GetLiveHosts(TimePoint deadline,
                                                              int64_t min_revision = 1);

  // Returns Unavailable if the host `name` is down.
  absl::StatusOr<proto::HostReference> FindLiveHost(const std::string& name, TimePoint deadline);

  // Reads the address of a host that may be down from etcd.
  absl::StatusOr<proto::HostReference> FindKnownHost(const std::string& name, TimePoint deadline);

  // Returns the status of `host` in a view at least as new as `min_revision`: the revision of the
  // record that names `host`. Never blocks. If the view is too old to tell, returns kUp, refreshes
  // the view and then notifies the subscribers.
  HostStatus GetHostStatus(const proto::HostReference& host, int64_t min_revision);

  // Calls `on_change` on the watch thread after each change of the view. It must not block.
  [[nodiscard]] Subscription SubscribeToChanges(std::function<void()> on_change);

 private:
  class View;
  EtcdClient& etcd_;
  std::unique_ptr<View> view_;
};

}  // namespace flockfork
