#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <utility>
#include <vector>

#include "base/page.h"
#include "transport/page_digest.h"

namespace flockfork {

// Maps digests to numbered slots in about 24 bytes per page. Not thread-safe.
//
// It keeps half of each digest. That only selects a candidate: users verify the whole digest.
class CacheIndex {
 public:
  using Slot = uint32_t;

  CacheIndex() : shards_(kShardCount, Shard(0, SlotHash{this}, SlotEqual{this})) {}
  CacheIndex(const CacheIndex&) = delete;

  std::optional<Slot> Find(const PageDigest& digest) const {
    const Key key = MakeKey(digest);
    const Shard& shard = shards_[key.first % kShardCount];
    const auto entry = shard.find(key);
    return entry == shard.end() ? std::nullopt : std::optional(*entry);
  }

  // Starts to load what Find or Assign will need for `digest`.
  void Prefetch(const PageDigest& digest) const {
    const Key key = MakeKey(digest);
    shards_[key.first % kShardCount].prefetch(key);
  }

  // Maps `digest` to the unused `slot` instead of any earlier one.
  void Assign(const PageDigest& digest, Slot slot) {
    if (slot / kPagesPerHugePage >= keys_.size()) keys_.resize(slot / kPagesPerHugePage + 1);
    std::vector<Key>& keys = keys_[slot / kPagesPerHugePage];
    keys.resize(kPagesPerHugePage);
    const Key key = keys[slot % kPagesPerHugePage] = MakeKey(digest);
    shards_[key.first % kShardCount].erase(key);
    shards_[key.first % kShardCount].insert(slot);
  }

  // Makes an assigned `slot` unused.
  void Erase(Slot slot) {
    Shard& shard = shards_[GetKey(slot).first % kShardCount];
    if (const auto entry = shard.find(slot); entry != shard.end() && *entry == slot) {
      shard.erase(entry);
    }
  }

 private:
  // Many small tables, so that no rehash stalls page delivery for long.
  static constexpr size_t kShardCount = 64;

  using Key = std::pair<uint64_t, uint64_t>;

  struct SlotHash {
    using is_transparent = void;
    size_t operator()(const auto& value) const { return absl::Hash<Key>()(index->GetKey(value)); }
    const CacheIndex* index;
  };
  struct SlotEqual {
    using is_transparent = void;
    bool operator()(const auto& left, const auto& right) const {
      return index->GetKey(left) == index->GetKey(right);
    }
    const CacheIndex* index;
  };
  using Shard = absl::flat_hash_set<Slot, SlotHash, SlotEqual>;

  static Key MakeKey(const PageDigest& digest) {
    std::array<uint64_t, 2> words{};
    std::memcpy(words.data(), digest.data(), sizeof words);
    return {words[0], words[1]};
  }
  static Key GetKey(const Key& key) { return key; }
  Key GetKey(Slot slot) const { return keys_[slot / kPagesPerHugePage][slot % kPagesPerHugePage]; }

  std::vector<std::vector<Key>> keys_;
  std::vector<Shard> shards_;
};

}  // namespace flockfork
