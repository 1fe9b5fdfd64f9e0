#include "store/host_directory.h"

#include <absl/synchronization/mutex.h>
#include <spdlog/spdlog.h>

#include <list>
#include <map>
#include <set>

#include "base/condition_variable.h"
#include "store/etcd/cancelable_callback.h"
#include "store/etcd/etcd_requests.h"
#include "store/etcd/etcd_watcher.h"
#include "store/host_catalog.h"
#include "store/schema.h"

namespace flockfork {
namespace {

// A watch that is unused for this long is dropped.
constexpr Duration kLingerTime = 60s;

}  // namespace

class HostDirectory::View {
 public:
  explicit View(EtcdClient& etcd) : etcd_(etcd) {}

  ~View() {
    absl::ReleasableMutexLock lock(&mutex_);
    const std::unique_ptr<EtcdWatch> watch = std::move(watch_);
    lock.Release();  // The watch's destructor waits for ApplyUpdate.
  }

  absl::StatusOr<std::vector<proto::HostRecord>> GetLiveHosts(TimePoint deadline,
                                                              int64_t min_revision) {
    const absl::MutexLock lock(&mutex_);
    FF_RETURN_IF_ERROR(WaitForSnapshot(deadline, min_revision));
    std::vector<proto::HostRecord> records;
    records.reserve(hosts_.size());
    for (const auto& [name, record] : hosts_) {
      records.emplace_back(record).set_platform(platforms_[kPlatformPrefix + record.platform()]);
    }
    return records;
  }

  absl::StatusOr<proto::HostReference> FindLiveHost(const std::string& name, TimePoint deadline) {
    const absl::MutexLock lock(&mutex_);
    FF_RETURN_IF_ERROR(WaitForSnapshot(deadline));
    const auto entry = hosts_.find(name);
    if (entry == hosts_.end()) return absl::UnavailableError("host " + name + " is down");
    return entry->second.host();
  }

  HostStatus GetHostStatus(const proto::HostReference& host, int64_t min_revision) {
    const absl::MutexLock lock(&mutex_);
    KeepWatching();
    if (revision_ == 0) return HostStatus::kUp;
    const auto entry = hosts_.find(host.name());
    if (entry != hosts_.end() && entry->second.host().incarnation() == host.incarnation()) {
      return HostStatus::kUp;
    }
    if (shutdown_keys_.contains(GetShutdownKey(host))) return HostStatus::kShutDown;
    // Only the first revision asked for counts, or a busy fork's could outrun every snapshot.
    const auto [suspect, is_new] =
        suspects_[host.name()].try_emplace(host.incarnation(), min_revision);
    if (revision_ < std::min(min_revision, suspect->second)) {
      if (is_new) watch_->RequestSnapshot();
      return HostStatus::kUp;
    }
    // A daemon at another address can take the name of one that is merely partitioned.
    const bool is_replaced =
        entry != hosts_.end() && entry->second.host().address() == host.address();
    return is_replaced ? HostStatus::kCrashed : HostStatus::kLeaseExpired;
  }

  Subscription SubscribeToChanges(std::function<void()> on_change) {
    auto subscriber = std::make_shared<Subscriber>(std::move(on_change));
    const absl::MutexLock lock(&mutex_);
    KeepWatching();
    subscribers_.push_back(subscriber);
    return {subscriber.get(), [this, subscriber](void*) { Unsubscribe(subscriber); }};
  }

 private:
  using Subscriber = CancelableCallback<>;

  void Unsubscribe(const std::shared_ptr<Subscriber>& subscriber) {
    subscriber->CancelCalls();
    const absl::MutexLock lock(&mutex_);
    subscribers_.remove(subscriber);
  }

  void KeepWatching() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    last_use_time_ = Clock::now();
    if (watch_ != nullptr) return;
    watch_ =
        etcd_.GetWatcher().WatchPrefix(kDirectoryPrefix, std::bind_front(&View::ApplyUpdate, this));
  }

  absl::Status WaitForSnapshot(TimePoint deadline, int64_t min_revision = 1)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    KeepWatching();
    ++waiter_count_;
    const bool has_snapshot = updated_.WaitUntil(
        mutex_, deadline,
        [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return revision_ >= min_revision; });
    --waiter_count_;
    if (has_snapshot) return absl::OkStatus();
    return absl::UnavailableError(
        "etcd is unavailable (the list of hosts cannot be read); check that a majority of its "
        "members runs");
  }

  void ApplyUpdate(const WatchUpdate& update) {
    absl::ReleasableMutexLock lock(&mutex_);
    if (subscribers_.empty() && waiter_count_ == 0 && Clock::now() - last_use_time_ > kLingerTime) {
      watch_.reset();
      hosts_.clear();
      suspects_.clear();
      revision_ = 0;
      return;
    }
    if (update.IsHeartbeat()) return;
    if (update.is_snapshot) {
      hosts_.clear();
      shutdown_keys_.clear();
    }
    for (const etcd::Event& event : update.events) ApplyEvent(event);
    revision_ = update.revision;
    const auto subscribers = subscribers_;
    lock.Release();
    updated_.NotifyAll();
    for (const auto& subscriber : subscribers) subscriber->RunUnlessCanceled();
  }

  void ApplyEvent(const etcd::Event& event) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (event.entry().key() == kLastDrainKey) return;
    if (event.entry().key().starts_with(kPlatformPrefix)) {
      platforms_[event.entry().key()] = event.entry().value();
      return;
    }
    if (event.entry().key().starts_with(kShutdownPrefix)) {
      shutdown_keys_.erase(event.entry().key());
      if (event.type() != etcd::Event::DELETE) shutdown_keys_.insert(event.entry().key());
      return;
    }
    const std::string name = event.entry().key().substr(std::strlen(kLiveHostPrefix));
    hosts_.erase(name);
    if (event.type() == etcd::Event::DELETE) return;
    auto record = DecodeRecord<proto::HostRecord>(event.entry());
    if (!record.ok()) {
      spdlog::error("ignoring host {}: {}", name, record.status().ToString());
      return;
    }
    if (const auto suspect = suspects_.find(name); suspect != suspects_.end()) {
      suspect->second.erase(record->host().incarnation());
    }
    hosts_.emplace(name, *std::move(record));
  }

  EtcdClient& etcd_;
  absl::Mutex mutex_;
  ConditionVariable updated_;
  std::map<std::string, proto::HostRecord> hosts_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, std::string> platforms_ ABSL_GUARDED_BY(mutex_);  // Keyed by etcd key.
  int64_t revision_ ABSL_GUARDED_BY(mutex_) = 0;  // 0 until the first snapshot.
  std::set<std::string> shutdown_keys_ ABSL_GUARDED_BY(mutex_);
  // By host name and incarnation: the revision from which an absence from hosts_ means "down".
  std::map<std::string, std::map<uint64_t, int64_t>> suspects_ ABSL_GUARDED_BY(mutex_);
  std::list<std::shared_ptr<Subscriber>> subscribers_ ABSL_GUARDED_BY(mutex_);
  int waiter_count_ ABSL_GUARDED_BY(mutex_) = 0;
  TimePoint last_use_time_ ABSL_GUARDED_BY(mutex_);
  std::unique_ptr<EtcdWatch> watch_ ABSL_GUARDED_BY(mutex_);
};

HostDirectory::HostDirectory(EtcdClient& etcd) : etcd_(etcd), view_(std::make_unique<View>(etcd)) {}

HostDirectory::~HostDirectory() = default;

absl::StatusOr<std::vector<proto::HostRecord>> HostDirectory::GetLiveHosts(TimePoint deadline,
                                                                           int64_t min_revision) {
  return view_->GetLiveHosts(deadline, min_revision);
}

absl::StatusOr<proto::HostReference> HostDirectory::FindLiveHost(const std::string& name,
                                                                 TimePoint deadline) {
  return view_->FindLiveHost(name, deadline);
}

absl::StatusOr<proto::HostReference> HostDirectory::FindKnownHost(const std::string& name,
                                                                  TimePoint deadline) {
  return HostCatalog(etcd_).FindHost(name, deadline);
}

HostStatus HostDirectory::GetHostStatus(const proto::HostReference& host, int64_t min_revision) {
  return view_->GetHostStatus(host, min_revision);
}

HostDirectory::Subscription HostDirectory::SubscribeToChanges(std::function<void()> on_change) {
  return view_->SubscribeToChanges(std::move(on_change));
}

}  // namespace flockfork
