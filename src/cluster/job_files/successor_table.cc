#include "cluster/job_files/successor_table.h"

#include <algorithm>
#include <functional>

#include "cluster/placement/placement.h"
#include "store/etcd/etcd_client.h"
#include "store/host_catalog.h"

namespace flockfork {
namespace {

// Reads of job files must also work while etcd is unavailable.
constexpr Duration kSnapshotTimeout = 500ms;

}  // namespace

const std::string& GetFileSuccessor(const std::string& host_name, uint64_t file_id,
                                    const std::vector<std::string>& successor_names) {
  // Rendezvous hashing. With `host_name`, a successor's own drain spreads the files again.
  return *std::ranges::max_element(successor_names, {}, [&](const std::string& name) {
    return HashStably(absl::StrCat(name, "/", file_id, "/", host_name));
  });
}

SuccessorMap SuccessorTable::FindSuccessors(const std::string& host_name) {
  const absl::MutexLock lock(&mutex_);
  if (watch_ == nullptr) {
    snapshot_deadline_ = Clock::now() + kSnapshotTimeout;
    watch_ = etcd_.GetWatcher().WatchPrefix(kSuccessorPrefix,
                                            std::bind_front(&SuccessorTable::ApplyUpdate, this));
  }
  updated_.WaitUntil(mutex_, snapshot_deadline_,
                     [this]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return has_snapshot_; });
  SuccessorMap entries;
  for (std::vector<std::string> names = {host_name}; !names.empty();) {
    const auto entry = successors_.find(names.back());
    names.pop_back();
    if (entry == successors_.end() || !entries.insert(*entry).second) continue;
    names.insert(names.end(), entry->second.begin(), entry->second.end());
  }
  return entries;
}

void SuccessorTable::ApplyUpdate(const WatchUpdate& update) {
  if (update.IsHeartbeat()) return;
  const absl::MutexLock lock(&mutex_);
  if (update.is_snapshot) successors_.clear();
  for (const etcd::Event& event : update.events) {
    const std::string host_name = event.entry().key().substr(std::size(kSuccessorPrefix) - 1);
    successors_[host_name] = DecodeSuccessors(event.entry().value());
    if (event.type() == etcd::Event::DELETE || successors_[host_name].empty()) {
      successors_.erase(host_name);
    }
  }
  has_snapshot_ = true;
  updated_.NotifyAll();
}

}  // namespace flockfork
