#include "paging/cache_filler.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace flockfork {

CacheFiller::CacheFiller(const ImageIndex& image, PageCache::Handle& cache, PagerContext& context,
                         DigestFinder find_digests)
    : image_(image),
      cache_(cache),
      context_(context),
      find_digests_(std::move(find_digests)),
      deferred_blocks_(image.GetAllPages().page_count),
      reused_blocks_(image.GetAllPages().page_count) {}

bool CacheFiller::CanShareBlocks() const {
  return context_.options.is_reuse_enabled && !has_sharing_failed_ &&
         image_.GetDataBytes() > context_.options.eager_cache_bytes;
}

bool CacheFiller::DeferPages(PageIndex first_page, std::span<const PageDigest> digests) {
  const uint64_t earlier_bytes = fetched_page_count_.fetch_add(digests.size()) * kPageSize;
  // The block of a single page may never become complete, and equal pages need only one copy.
  bool is_deferred = CanShareBlocks() && earlier_bytes >= context_.options.eager_cache_bytes &&
                     !image_.IsFilePage(first_page) && digests.front() != digests.back();
  const PageRange range{first_page, digests.size()};
  VisitBlocks(range, [&](PageRange block) {
    is_deferred &=
        image_.IsInDenseBlock(block.first_page) && !reused_blocks_.Contains(block.first_page);
  });
  if (!is_deferred) return false;
  VisitBlocks(range, [&](PageRange block) { deferred_blocks_.Insert({block.first_page, 1}); });
  return true;
}

void CacheFiller::CopyPages(ConstPageSpan pages, std::span<const PageDigest> digests) {
  // No clone's memory holds the pages of a served file.
  if (context_.options.is_reuse_enabled || image_.IsFilePage(pages.first_page)) {
    cache_.Insert(pages.bytes, digests, SelectRetention());
  }
}

void CacheFiller::RecordReusedPages(PageRange range) {
  reused_page_count_ += range.page_count;
  VisitBlocks(range, [&](PageRange block) { reused_blocks_.Insert({block.first_page, 1}); });
}

std::weak_ptr<SharedPages> CacheFiller::ShareBlock(
    PageRange block, absl::FunctionRef<absl::StatusOr<UniqueFd>()> splice) {
  if (has_sharing_failed_ || !deferred_blocks_.Contains(block.first_page)) return {};
  absl::StatusOr<UniqueFd> socket = splice();
  if (!socket.ok()) {
    if (!absl::IsNotFound(socket.status()) && !has_sharing_failed_.exchange(true)) {
      spdlog::debug("the cache copies further pages: {}", socket.status().ToString());
    }
    return {};
  }
  if (deferred_blocks_.Erase({block.first_page, 1}) == 0) return {};
  std::vector<PageDigest> digests;
  VisitRuns(
      block, [&](PageIndex page) { return image_.IsData(page); },
      [&](PageRange run) { std::ranges::copy(find_digests_(run), std::back_inserter(digests)); });
  return cache_.InsertShared(*std::move(socket), digests, SelectRetention());
}

PageCache::Retention CacheFiller::SelectRetention() const {
  // When a mostly cached image exceeds the limit, each page added would evict one that this
  // generation is about to use.
  const bool may_evict = reused_page_count_ <= fetched_page_count_ ||
                         image_.GetDataBytes() <= context_.cache.GetLimit();
  return may_evict ? PageCache::Retention::kEvictOthers : PageCache::Retention::kIfSpace;
}

}  // namespace flockfork
