#pragma once

#include <absl/synchronization/mutex.h>
#include <grpcpp/alarm.h>
#include <grpcpp/completion_queue.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "store/etcd/etcd_client.h"

namespace flockfork {

struct WatchUpdate {
  // One follows each second without a change.
  bool IsHeartbeat() const { return !is_snapshot && events.empty(); }

  // If true, `events` has one PUT for every key under the prefix and replaces all earlier updates.
  bool is_snapshot = false;
  int64_t revision = 0;  // Never decreases.
  std::vector<etcd::Event> events;
};

using WatchCallback = std::function<void(const WatchUpdate&)>;

class EtcdWatch;

// Follows key prefixes over one stream and on one thread. Each watch starts with a snapshot, and
// gets another after every reconnection, so compaction of etcd's history cannot affect it.
// Thread-safe. Must outlive its watches.
class EtcdWatcher {
 public:
  explicit EtcdWatcher(EtcdClient& client) : client_(client) {}

  // Never blocks. `callback` runs on the watcher's thread and must not block. Events that follow
  // a callback closely are delivered together, up to 100 ms later. A `snapshot_prefix` limits
  // the snapshots to a part of `prefix`.
  std::unique_ptr<EtcdWatch> WatchPrefix(std::string prefix, WatchCallback callback,
                                         const std::string& snapshot_prefix = "");

 private:
  friend class EtcdClient;
  friend class EtcdWatch;
  struct Registration;
  class Stream;
  using Registrations = std::map<int64_t, std::shared_ptr<Registration>>;  // Keyed by watch ID.

  void StopThread();
  void WakeThread();
  void RunThread();
  // Returns the tag of the next completed operation, or null after a wake-up or at `deadline`.
  void* WaitForEvent(bool& succeeded, TimePoint deadline = TimePoint::max());
  Registrations GetRegistrations();

  EtcdClient& client_;
  grpc::CompletionQueue queue_;
  absl::Mutex mutex_;
  Registrations registrations_ ABSL_GUARDED_BY(mutex_);
  int64_t next_watch_id_ ABSL_GUARDED_BY(mutex_) = 1;
  std::unique_ptr<grpc::Alarm> wake_alarm_
      ABSL_GUARDED_BY(mutex_);  // Set while a wake-up is in queue_.
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;  // Starts with the first watch.
};

// No callback starts after the destructor, which waits for one in progress on another thread.
class EtcdWatch {
 public:
  EtcdWatch(EtcdWatcher& watcher, std::shared_ptr<EtcdWatcher::Registration> registration);
  EtcdWatch(const EtcdWatch&) = delete;
  EtcdWatch& operator=(const EtcdWatch&) = delete;
  ~EtcdWatch();

  // Requests a snapshot that includes every write completed before this call. Never blocks.
  void RequestSnapshot();

 private:
  EtcdWatcher& watcher_;
  std::shared_ptr<EtcdWatcher::Registration> registration_;
};

}  // namespace flockfork
