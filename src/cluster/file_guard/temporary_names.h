#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/synchronization/mutex.h>

#include <deque>
#include <string>

namespace flockfork {

// The entries of temporary directories that were created as mkstemp and mkdtemp do. Thread-safe.
class TemporaryNames {
 public:
  // The oldest names beyond this count are forgotten.
  static constexpr size_t kMaxNameCount = 65536;

  void AddName(const std::string& name) {
    const absl::MutexLock lock(&mutex_);
    if (names_.insert(name).second) names_by_age_.push_back(name);
    if (names_by_age_.size() <= kMaxNameCount) return;
    names_.erase(names_by_age_.front());
    names_by_age_.pop_front();
  }

  bool HasName(const std::string& name) const {
    const absl::MutexLock lock(&mutex_);
    return names_.contains(name);
  }

 private:
  mutable absl::Mutex mutex_;
  absl::flat_hash_set<std::string> names_ ABSL_GUARDED_BY(mutex_);
  std::deque<std::string> names_by_age_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
