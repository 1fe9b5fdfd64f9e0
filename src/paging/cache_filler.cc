#include "paging/cache_filler.h"

#include "base/sleep.h"
#include "paging/background_pacer.h"

namespace flockfork {
namespace {

constexpr Duration kPollInterval = 100ms;

}  // namespace

CacheFiller::CacheFiller(const ImageIndex& image, PageCache::Handle& cache, PagerContext& context)
    : image_(image),
      cache_(cache),
      context_(context),
      deferred_pages_(image.GetAllPages().page_count) {}

void CacheFiller::HandleFetchedPages(ConstPageSpan pages, std::span<const PageDigest> digests) {
  const PagerOptions& options = context_.options;
  const bool is_early =
      fetched_page_count_.fetch_add(digests.size()) * kPageSize < options.eager_cache_bytes;
  // No clone's memory holds the pages of a served file.
  if (image_.IsFilePage(pages.first_page) || (options.is_reuse_enabled && is_early)) {
    CopyPages(pages, digests);
  } else if (options.is_reuse_enabled) {
    deferred_page_count_ += deferred_pages_.Insert(pages.GetRange());
  }
}

void CacheFiller::CopyDeferredPages(PageReader read_pages, const std::stop_token& stop_token) {
  BackgroundPacer pacer(context_.options.min_idle_core_count,
                        [this] { return fetched_page_count_ + reused_page_count_; });
  const uint64_t block_count =
      RoundUp(image_.GetAllPages().page_count, kPagesPerHugePage) / kPagesPerHugePage;
  while (SleepUnlessStopped(kPollInterval, stop_token)) {
    for (uint64_t step = 0;
         step < block_count && deferred_page_count_ != 0 && !stop_token.stop_requested(); ++step) {
      const PageRange block{next_block_index_++ % block_count * kPagesPerHugePage,
                            kPagesPerHugePage};
      if (deferred_pages_.Count(block) == 0) continue;
      pacer.RunTask([&] { CopyDeferredBlock(block, read_pages); }, stop_token);
    }
  }
}

void CacheFiller::CopyDeferredBlock(PageRange block, PageReader read_pages) {
  const auto copy_pages = [&](ConstPageSpan pages, std::span<const PageDigest> digests) {
    CopyPages(pages, digests);
    context_.counters.late_cached_pages += digests.size();
  };
  VisitBatches(block, [&](PageRange batch) {
    VisitRuns(
        batch,
        [&](PageIndex page) {
          return deferred_pages_.Erase({page, 1}) == 1;
        },
        [&](PageRange run) {
          deferred_page_count_ -= run.page_count;
          read_pages(run, copy_pages);
        });
  });
}

void CacheFiller::CopyPages(ConstPageSpan pages, std::span<const PageDigest> digests) {
  // When a mostly cached image exceeds the limit, each page added would evict one that this
  // generation is about to use.
  const bool may_evict = reused_page_count_ <= fetched_page_count_ ||
                         image_.GetDataBytes() <= context_.cache.GetLimit();
  cache_.Insert(pages.bytes, digests,
                may_evict ? PageCache::Retention::kEvictOthers : PageCache::Retention::kIfSpace);
}

}  // namespace flockfork
