#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/condition_variable.h"
#include "store/etcd/etcd_watcher.h"

namespace flockfork {

class EtcdClient;

// A cached view of kSuccessorPrefix. Its first use starts the watch. Thread-safe.
class SuccessorTable {
 public:
  explicit SuccessorTable(EtcdClient& etcd) : etcd_(etcd) {}

  // Returns the successor of `host_name`, then that of the successor, and so on.
  std::vector<std::string> ListSuccessors(const std::string& host_name);

 private:
  void ApplyUpdate(const WatchUpdate& update);

  EtcdClient& etcd_;
  absl::Mutex mutex_;
  ConditionVariable updated_;
  TimePoint snapshot_deadline_ ABSL_GUARDED_BY(mutex_);
  bool has_snapshot_ ABSL_GUARDED_BY(mutex_) = false;
  std::map<std::string, std::string> successors_ ABSL_GUARDED_BY(mutex_);  // By etcd key.
  std::unique_ptr<EtcdWatch> watch_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
