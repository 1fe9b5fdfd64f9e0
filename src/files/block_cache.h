#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <list>
#include <optional>
#include <string>

#include "base/condition_variable.h"
#include "proto/files.pb.h"

namespace flockfork {

std::string ComputeDigest(std::string_view bytes);

// The blocks of served files that a host has received, on its disk. A block belongs to one user,
// and is found only by its digest, which only a read with the parent's credentials reveals. The
// least recently used blocks are evicted. Thread-safe.
class BlockCache {
 public:
  // `directory` starts empty. `get_available_bytes` returns the room on its disk.
  BlockCache(std::filesystem::path directory, uint64_t limit_bytes,
             std::function<uint64_t()> get_available_bytes)
      : directory_(std::move(directory)),
        limit_bytes_(limit_bytes),
        get_available_bytes_(std::move(get_available_bytes)) {}

  // Has no effect if the disk is full. `data` has the digest of `answer`.
  void StoreBlock(uid_t uid, const proto::FileAnswer& answer, const std::string& data);

  bool HasBlock(uid_t uid, const std::string& digest) { return WaitForBlock(uid, digest, {}); }
  // Returns false if the block is still missing at `deadline`.
  bool WaitForBlock(uid_t uid, const std::string& digest, TimePoint deadline);
  // Returns at most `max_bytes` of the block, from `offset` on. Forgets a damaged block.
  std::optional<std::string> ReadBlock(uid_t uid, const std::string& digest, uint64_t offset = 0,
                                       uint64_t max_bytes = UINT64_MAX);

  // Whether a block with the same path, index and timestamp has been stored. Affects speed only.
  bool IsLikelyCached(uid_t uid, const proto::FileQuery& query) const;

 private:
  struct Block {
    std::string name;
    uint64_t size_bytes = 0;
  };

  // Returns the names of the evicted blocks.
  std::vector<std::string> EvictBlocks(uint64_t max_bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ForgetBlock(const std::string& name) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::filesystem::path directory_;
  const uint64_t limit_bytes_;
  const std::function<uint64_t()> get_available_bytes_;

  mutable absl::Mutex mutex_;
  ConditionVariable block_added_;
  std::list<Block> blocks_ ABSL_GUARDED_BY(mutex_);  // The most recently used is last.
  absl::flat_hash_map<std::string, std::list<Block>::iterator> blocks_by_name_
      ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<size_t> query_hashes_ ABSL_GUARDED_BY(mutex_);
  uint64_t size_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace flockfork
