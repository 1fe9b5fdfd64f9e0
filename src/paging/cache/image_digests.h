#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/synchronization/mutex.h>

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "memory/page_set.h"
#include "transport/page_digest.h"

namespace flockfork {

// The server's digests of one image's pages, and an index from digest to page. Thread-safe.
class ImageDigests {
 public:
  static constexpr PageIndex kNoPage = 2 * kMaxImagePageCount;

  explicit ImageDigests(uint64_t page_count);

  void SetDigests(PageIndex first_page, std::span<const PageDigest> digests);

  // Gives `pages` the digests that `base` has from `base_page` on. Whole blocks are not copied.
  void InheritDigests(PageRange pages, const ImageDigests& base, PageIndex base_page);

  // Adds the new members of `pages`, whose digests must have been set, to the index.
  void UpdateIndex(const PageSet& pages);

  // Returns an indexed page with each of `digests`, or kNoPage.
  PageList FindPages(std::span<const PageDigest> digests) const;
  // Returns the digests of present pages that lie within one 2 MiB block.
  std::span<const PageDigest> GetDigests(PageRange pages) const {
    return {&GetDigest(pages.first_page), pages.page_count};
  }
  // Whether the present pages from `first_page` on have `digests`.
  bool HasDigests(PageIndex first_page, std::span<const PageDigest> digests) const;

  // Returns how many pages of `block` FindPages can return, or 0 if one of them also stands for
  // other pages with the same digest.
  uint64_t CountUniquePages(PageRange block) const;

 private:
  using Block = std::array<PageDigest, kPagesPerHugePage>;

  const PageDigest& GetDigest(PageIndex page) const {
    return (*blocks_[page / kPagesPerHugePage])[page % kPagesPerHugePage];
  }

  // A digest and the pointer to its block never change once set, so readers need no lock.
  absl::Mutex write_mutex_;  // Guards no data.
  std::vector<std::shared_ptr<Block>> blocks_;

  mutable absl::Mutex index_mutex_;
  absl::flat_hash_map<uint64_t, PageIndex> pages_by_prefix_ ABSL_GUARDED_BY(index_mutex_);
  PageSet indexed_pages_;
  PageSet duplicate_pages_;  // Indexed through another page with the same digest.
  PageSet original_pages_;   // Those other pages.
};

}  // namespace flockfork
