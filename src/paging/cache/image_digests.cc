#include "paging/cache/image_digests.h"

#include <bit>
#include <cstring>

#include "paging/page_runs.h"

namespace flockfork {
namespace {

uint64_t GetPrefix(const PageDigest& digest) {
  uint64_t prefix = 0;
  std::memcpy(&prefix, digest.data(), sizeof prefix);
  return prefix;
}

}  // namespace

ImageDigests::ImageDigests(uint64_t page_count)
    : blocks_(RoundUp(page_count, kPagesPerHugePage) / kPagesPerHugePage),
      indexed_pages_(page_count),
      duplicate_pages_(page_count),
      original_pages_(page_count) {}

void ImageDigests::SetDigests(PageIndex first_page, std::span<const PageDigest> digests) {
  const absl::MutexLock lock(&write_mutex_);
  for (PageIndex page = first_page; const PageDigest& digest : digests) {
    std::shared_ptr<Block>& block = blocks_[page / kPagesPerHugePage];
    if (block == nullptr) block = std::make_shared<Block>();
    // A page that is fetched again after its eviction can have readers of its digest.
    PageDigest& entry = (*block)[page++ % kPagesPerHugePage];
    if (entry == PageDigest{}) {
      entry = digest;
    } else if (entry != digest) {
      entry = kAmbiguousDigest;  // An image that shares the block still has the earlier bytes.
    }
  }
}

void ImageDigests::InheritDigests(PageRange pages, const ImageDigests& base, PageIndex base_page) {
  const PageRange base_pages{base_page, pages.page_count};
  VisitBlocks(base_pages, [&](PageRange base_block) {
    const PageRange part = IntersectRanges(base_block, base_pages);
    const PageIndex page = pages.first_page + (part.first_page - base_page);
    const std::shared_ptr<Block>& source = base.blocks_[part.first_page / kPagesPerHugePage];
    if (part == base_block && page % kPagesPerHugePage == 0) {
      blocks_[page / kPagesPerHugePage] = source;
    } else {
      SetDigests(page,
                 std::span(*source).subspan(part.first_page % kPagesPerHugePage, part.page_count));
    }
  });
}

void ImageDigests::UpdateIndex(const PageSet& pages) {
  const absl::MutexLock lock(&index_mutex_);
  pages_by_prefix_.reserve(pages.GetSize());
  for (uint64_t index = 0; index * PageSet::kWordBits < blocks_.size() * kPagesPerHugePage;
       ++index) {
    for (uint64_t word = pages.GetWord(index) & ~indexed_pages_.GetWord(index); word != 0;
         word &= word - 1) {
      const PageIndex page = index * PageSet::kWordBits + std::countr_zero(word);
      indexed_pages_.Insert(page);
      const auto [entry, is_new] = pages_by_prefix_.emplace(GetPrefix(GetDigest(page)), page);
      if (is_new) continue;
      duplicate_pages_.Insert(page);
      original_pages_.Insert(entry->second);
    }
  }
}

PageList ImageDigests::FindPages(std::span<const PageDigest> digests) const {
  PageList pages;
  pages.reserve(digests.size());
  const absl::ReaderMutexLock lock(&index_mutex_);
  for (const PageDigest& digest : digests) pages_by_prefix_.prefetch(GetPrefix(digest));
  for (const PageDigest& digest : digests) {
    const auto entry = pages_by_prefix_.find(GetPrefix(digest));
    const bool is_found = entry != pages_by_prefix_.end() && GetDigest(entry->second) == digest;
    pages.push_back(is_found ? entry->second : kNoPage);
  }
  return pages;
}

bool ImageDigests::HasDigests(PageIndex first_page, std::span<const PageDigest> digests) const {
  for (PageIndex page = first_page; const PageDigest& digest : digests) {
    if (GetDigest(page++) != digest) return false;
  }
  return true;
}

uint64_t ImageDigests::CountUniquePages(PageRange block) const {
  if (original_pages_.Count(block) > 0) return 0;
  const uint64_t duplicate_count = duplicate_pages_.Count(block);
  return indexed_pages_.Count(block) - duplicate_count;
}

}  // namespace flockfork
