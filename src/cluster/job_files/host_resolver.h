#pragma once

#include <absl/synchronization/mutex.h>

#include <future>
#include <map>
#include <optional>

#include "base/status.h"
#include "base/time.h"
#include "proto/records.pb.h"

namespace flockfork {

class ForkTable;
class HostDirectory;

// Turns a host name from a guest into an address of the pool. A host of one of this host's forks,
// or one that was found before, needs no answer from etcd. Thread-safe.
class HostResolver {
 public:
  HostResolver(HostDirectory& directory, const ForkTable& table)
      : directory_(directory), table_(table) {}

  // The result has no incarnation.
  absl::StatusOr<proto::HostReference> FindHost(const std::string& name, TimePoint deadline);
  // Checks in the background whether the host has moved to another address.
  void RefreshHost(const std::string& name);

 private:
  std::optional<proto::HostReference> FindCachedHost(const std::string& name);
  void AddHost(proto::HostReference host);
  void AddHostsOfForks();

  HostDirectory& directory_;
  const ForkTable& table_;
  absl::Mutex mutex_;
  std::map<std::string, proto::HostReference> hosts_ ABSL_GUARDED_BY(mutex_);
  TimePoint next_refresh_time_ ABSL_GUARDED_BY(mutex_);
  std::future<void> refresh_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
