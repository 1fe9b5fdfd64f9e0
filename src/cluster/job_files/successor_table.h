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

using SuccessorMap = std::map<std::string, std::vector<std::string>>;  // By draining host.

// Returns the element of `successor_names`, which is not empty, that gets the file `file_id` of
// `host_name`. The removal of another element does not change the result.
const std::string& GetFileSuccessor(const std::string& host_name, uint64_t file_id,
                                    const std::vector<std::string>& successor_names);

// A cached view of kSuccessorPrefix. Its first use starts the watch. Thread-safe.
class SuccessorTable {
 public:
  explicit SuccessorTable(EtcdClient& etcd) : etcd_(etcd) {}

  // Returns the entries of `host_name`, of its successors, of theirs, and so on.
  SuccessorMap FindSuccessors(const std::string& host_name);

 private:
  void ApplyUpdate(const WatchUpdate& update);

  EtcdClient& etcd_;
  absl::Mutex mutex_;
  ConditionVariable updated_;
  TimePoint snapshot_deadline_ ABSL_GUARDED_BY(mutex_);
  bool has_snapshot_ ABSL_GUARDED_BY(mutex_) = false;
  SuccessorMap successors_ ABSL_GUARDED_BY(mutex_);
  std::unique_ptr<EtcdWatch> watch_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
