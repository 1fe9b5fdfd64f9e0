#include "files/source/change_times.h"

#include <absl/container/flat_hash_map.h>
#include <absl/synchronization/mutex.h>

#include <deque>
#include <tuple>

namespace flockfork {
namespace {

constexpr size_t kMaxVersionCount = size_t{1} << 16;

using VersionKey = std::tuple<uint64_t, uint64_t, int64_t>;

VersionKey GetVersionKey(const proto::InodeVersion& version) {
  return {version.device(), version.inode(), version.change_time_ns()};
}

struct ChangeTimes {
  static ChangeTimes& GetInstance() {
    static auto* const instance = new ChangeTimes;
    return *instance;
  }

  absl::Mutex mutex;
  absl::flat_hash_map<VersionKey, int64_t> times_by_version ABSL_GUARDED_BY(mutex);
  std::deque<VersionKey> insertion_order ABSL_GUARDED_BY(mutex);
};

}  // namespace

void RecordChangeTime(const proto::InodeVersion& version, int64_t earliest_time_ns) {
  ChangeTimes& times = ChangeTimes::GetInstance();
  const absl::MutexLock lock(&times.mutex);
  const VersionKey key = GetVersionKey(version);
  if (!times.times_by_version.emplace(key, earliest_time_ns).second) return;
  times.insertion_order.push_back(key);
  if (times.insertion_order.size() <= kMaxVersionCount) return;
  times.times_by_version.erase(times.insertion_order.front());
  times.insertion_order.pop_front();
}

bool HasChangeTimeSince(const proto::InodeVersion& version, int64_t time_ns) {
  ChangeTimes& times = ChangeTimes::GetInstance();
  const absl::MutexLock lock(&times.mutex);
  const auto entry = times.times_by_version.find(GetVersionKey(version));
  return entry != times.times_by_version.end() && entry->second >= time_ns;
}

}  // namespace flockfork
