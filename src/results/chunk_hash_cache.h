#pragma once

#include <absl/synchronization/mutex.h>

#include <array>
#include <map>
#include <string>
#include <vector>

namespace flockfork {

// The SHA-256 of a chunk's decoded bytes.
using ChunkHash = std::array<unsigned char, 32>;

// The verified hashes of replicas of formats 1 and 2, whose files hold none. Thread-safe.
class ChunkHashCache {
 public:
  using FileKey = std::pair<std::string, std::string>;  // The fork ID and the file name.

  // The result is empty if `file` is not cached.
  std::vector<ChunkHash> FindHashes(const FileKey& file) {
    const absl::MutexLock lock(&mutex_);
    const auto entry = hashes_.find(file);
    return entry == hashes_.end() ? std::vector<ChunkHash>() : entry->second;
  }

  void AddHashes(const FileKey& file, std::vector<ChunkHash> hashes) {
    const absl::MutexLock lock(&mutex_);
    if (hashes_.size() >= kMaxFileCount) hashes_.clear();
    hashes_[file] = std::move(hashes);
  }

 private:
  static constexpr size_t kMaxFileCount = 256;

  absl::Mutex mutex_;
  std::map<FileKey, std::vector<ChunkHash>> hashes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
