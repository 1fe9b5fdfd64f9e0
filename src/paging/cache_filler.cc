#include "paging/cache_filler.h"

#include <utility>

#include "base/sleep.h"

namespace flockfork {
namespace {

// Delivery has paused if fewer pages arrive in one interval, such as a few faults or file pages.
constexpr Duration kPauseInterval = 250ms;
constexpr uint64_t kMaxPauseArrivalCount = 512;

}  // namespace

CacheFiller::CacheFiller(const ImageIndex& image, PageCache::Handle& cache, PagerContext& context)
    : image_(image),
      cache_(cache),
      context_(context),
      deferred_pages_(image.GetAllPages().page_count) {}

void CacheFiller::HandleFetchedPages(ConstPageSpan pages, std::span<const PageDigest> digests) {
  // No clone's memory holds the pages of a served file.
  if (image_.IsFilePage(pages.first_page) || ShouldCopyNow()) {
    CopyPages(pages, digests);
  } else if (context_.options.is_reuse_enabled) {
    deferred_page_count_ += deferred_pages_.Insert(pages.GetRange());
  }
  fetched_page_count_ += digests.size();
}

void CacheFiller::CopyDeferredPages(PageReader read_pages, const std::stop_token& stop_token) {
  uint64_t arrival_limit = 0;
  while (SleepUnlessStopped(kPauseInterval, stop_token)) {
    const uint64_t arrival_count = GetArrivalCount();
    const bool has_paused =
        arrival_count < std::exchange(arrival_limit, arrival_count + kMaxPauseArrivalCount);
    if (!has_paused || deferred_page_count_ == 0) continue;
    VisitBatches(image_.GetAllPages(), [&](PageRange batch) {
      if (!stop_token.stop_requested() && GetArrivalCount() < arrival_limit) {
        CopyDeferredBatch(batch, read_pages);
      }
    });
  }
}

void CacheFiller::CopyDeferredBatch(PageRange batch, PageReader read_pages) {
  if (deferred_pages_.Count(batch) == 0) return;
  VisitRuns(
      batch, [&](PageIndex page) { return deferred_pages_.Contains(page); },
      [&](PageRange run) {
        deferred_page_count_ -= deferred_pages_.Erase(run);
        read_pages(run, [&](ConstPageSpan pages, std::span<const PageDigest> digests) {
          CopyPages(pages, digests);
          context_.counters.late_cached_pages += digests.size();
        });
      });
}

bool CacheFiller::ShouldCopyNow() {
  const PagerOptions& options = context_.options;
  if (!options.is_reuse_enabled) return false;
  const bool has_idle_cpu = idle_cpu_meter_.GetIdleCoreCount() >= options.min_idle_core_count;
  return has_idle_cpu || fetched_page_count_ * kPageSize < options.eager_cache_bytes;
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
