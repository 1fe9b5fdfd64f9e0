#include "cluster/job_files/successor_table.h"

#include <algorithm>
#include <functional>

#include "store/etcd/etcd_client.h"
#include "store/schema.h"

namespace flockfork {
namespace {

// Reads of job files must also work while etcd is unavailable.
constexpr Duration kSnapshotTimeout = 500ms;

}  // namespace

std::vector<std::string> SuccessorTable::ListSuccessors(const std::string& host_name) {
  const absl::MutexLock lock(&mutex_);
  if (watch_ == nullptr) {
    snapshot_deadline_ = Clock::now() + kSnapshotTimeout;
    watch_ = etcd_.GetWatcher().WatchPrefix(kSuccessorPrefix,
                                            std::bind_front(&SuccessorTable::ApplyUpdate, this));
  }
  updated_.WaitUntil(mutex_, snapshot_deadline_,
                     [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return has_snapshot_; });
  std::vector<std::string> names;
  for (auto entry = successors_.find(kSuccessorPrefix + host_name);
       entry != successors_.end() && entry->second != host_name &&
       std::ranges::count(names, entry->second) == 0;
       entry = successors_.find(kSuccessorPrefix + entry->second)) {
    names.push_back(entry->second);
  }
  return names;
}

void SuccessorTable::ApplyUpdate(const WatchUpdate& update) {
  if (update.IsHeartbeat()) return;
  const absl::MutexLock lock(&mutex_);
  if (update.is_snapshot) successors_.clear();
  for (const etcd::Event& event : update.events) {
    successors_[event.entry().key()] = event.entry().value();
    if (event.type() == etcd::Event::DELETE) successors_.erase(event.entry().key());
  }
  has_snapshot_ = true;
  updated_.NotifyAll();
}

}  // namespace flockfork
