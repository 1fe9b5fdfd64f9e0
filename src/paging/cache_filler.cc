#include "paging/cache_filler.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace flockfork {
namespace {

// Covers the blocks that are installed and wait for their huge page.
constexpr uint64_t kMinSpareBytes = uint64_t{32} << 20;

void InsertBlocks(PageRange range, PageSet& first_pages) {
  VisitBlocks(range, [&](PageRange block) { first_pages.Insert({block.first_page, 1}); });
}

}  // namespace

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

bool CacheFiller::CanDeferBlocks(PageRange range) const {
  bool are_dense = true;
  VisitBlocks(range,
              [&](PageRange block) { are_dense &= image_.IsInDenseBlock(block.first_page); });
  return are_dense && CanShareBlocks() && !image_.IsFilePage(range.first_page);
}

bool CacheFiller::DeferPages(PageIndex first_page, std::span<const PageDigest> digests) {
  const PageRange range{first_page, digests.size()};
  const uint64_t earlier_bytes = fetched_page_count_.fetch_add(range.page_count) * kPageSize;
  if (!CanDeferBlocks(range)) return false;
  const PageRange blocks = GetEnclosingBlocks(range);
  if (deferred_blocks_.Count(blocks) == blocks.page_count / kPagesPerHugePage) return true;
  // The block of a single page may never become complete, and equal pages need only one copy.
  if (earlier_bytes < context_.options.eager_cache_bytes || digests.front() == digests.back() ||
      reused_blocks_.Count(blocks) > 0) {
    return false;
  }
  InsertBlocks(range, deferred_blocks_);
  return true;
}

void CacheFiller::CopyPages(ConstPageSpan pages, std::span<const PageDigest> digests) {
  // No clone's memory holds the pages of a served file.
  if (context_.options.is_reuse_enabled || image_.IsFilePage(pages.first_page)) {
    cache_.Insert(pages.bytes, digests, SelectRetention());
  }
}

void CacheFiller::HandleOffer(PageIndex first_page, std::span<const PageDigest> digests,
                              uint64_t hit_count) {
  if (hit_count == 0) return;
  const PageRange range{first_page, digests.size()};
  reused_page_count_ += hit_count;
  const bool is_moved = context_.options.spare_limit_bytes > 0 &&
                        context_.spare_memory.GetSizeBytes() < kMinSpareBytes &&
                        CanDeferBlocks(range) && digests.front() != digests.back();
  InsertBlocks(range, is_moved ? deferred_blocks_ : reused_blocks_);
  if (is_moved) cache_.ReleasePages(digests);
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
