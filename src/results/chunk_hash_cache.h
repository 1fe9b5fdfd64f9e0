#pragma once

#include <absl/synchronization/mutex.h>

#include <array>
#include <map>
#include <memory>
#include <string>
#include <vector>

namespace flockfork {

// The SHA-256 of a chunk's decoded bytes.
using ChunkHash = std::array<unsigned char, 32>;

using SharedChunkHashes = std::shared_ptr<const std::vector<ChunkHash>>;

// The verified hashes of replicas for which that takes longer than the read of a chunk: large ones,
// and those of formats 1 and 2, whose files hold none. Thread-safe.
class ChunkHashCache {
 public:
  using FileKey = std::pair<std::string, std::string>;  // The fork ID and the file name.

  // The result is null if `file` is not cached.
  SharedChunkHashes FindHashes(const FileKey& file) {
    const absl::MutexLock lock(&mutex_);
    const auto entry = hashes_.find(file);
    return entry == hashes_.end() ? nullptr : entry->second;
  }

  void AddHashes(const FileKey& file, SharedChunkHashes hashes) {
    const absl::MutexLock lock(&mutex_);
    if (hashes_.size() >= kMaxFileCount) hashes_.clear();
    hashes_[file] = std::move(hashes);
  }

 private:
  static constexpr size_t kMaxFileCount = 256;

  absl::Mutex mutex_;
  std::map<FileKey, SharedChunkHashes> hashes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
