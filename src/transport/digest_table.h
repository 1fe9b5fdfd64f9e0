#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/synchronization/mutex.h>

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/page.h"
#include "transport/page_digest.h"

namespace flockfork {

// The server's digests of an image's pages, as far as they are known. Thread-safe.
//
// A MADV_FREE page has two valid contents, its bytes and zeros. Once both digests have been
// inserted, the page has no known digest, because a host can hold either.
class DigestTable {
 public:
  void InsertDigests(std::span<const PageIndex> pages, std::span<const PageDigest> digests) {
    const absl::MutexLock lock(&mutex_);
    for (size_t index = 0; index < pages.size(); ++index) {
      std::unique_ptr<Chunk>& chunk = chunks_[pages[index] / kChunkPageCount];
      if (chunk == nullptr) chunk = std::make_unique<Chunk>();
      PageDigest& entry = (*chunk)[pages[index] % kChunkPageCount];
      entry = entry == PageDigest{} || entry == digests[index] ? digests[index] : kAmbiguousDigest;
    }
  }

  // Returns std::nullopt unless the digests of all `pages` are known.
  std::optional<std::vector<PageDigest>> FindDigests(std::span<const PageIndex> pages) const {
    const absl::MutexLock lock(&mutex_);
    std::vector<PageDigest> digests;
    digests.reserve(pages.size());
    for (const PageIndex page : pages) {
      const auto chunk = chunks_.find(page / kChunkPageCount);
      if (chunk == chunks_.end()) return std::nullopt;
      const PageDigest& digest = digests.emplace_back((*chunk->second)[page % kChunkPageCount]);
      if (digest == PageDigest{} || digest == kAmbiguousDigest) return std::nullopt;
    }
    return digests;
  }

 private:
  static constexpr size_t kChunkPageCount = 512;
  using Chunk = std::array<PageDigest, kChunkPageCount>;  // An unknown digest is all zeros.

  mutable absl::Mutex mutex_;
  absl::flat_hash_map<uint64_t, std::unique_ptr<Chunk>> chunks_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
