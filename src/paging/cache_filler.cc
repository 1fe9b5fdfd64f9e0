#include "paging/cache_filler.h"

#include <utility>

#include "base/sleep.h"

namespace flockfork {
namespace {

constexpr Duration kPollInterval = 100ms;
// Delivery has paused if fewer pages arrive in one interval, such as a few faults or file pages.
constexpr uint64_t kMaxPauseArrivalCount = 256;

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
  while (SleepUnlessStopped(kPollInterval, stop_token)) {
    if (deferred_page_count_ == 0) continue;
    VisitBatches(image_.GetAllPages(), [&](PageRange batch) {
      if (stop_token.stop_requested() || deferred_pages_.Count(batch) == 0) return;
      while (WouldSlowDelivery()) {
        if (!SleepUnlessStopped(kPollInterval, stop_token)) return;
      }
      CopyDeferredBatch(batch, read_pages);
    });
  }
}

bool CacheFiller::WouldSlowDelivery() {
  const TimePoint now = Clock::now();
  if (now - sample_time_ < kPollInterval) return would_slow_delivery_;
  sample_time_ = now;
  const uint64_t arrival_count = fetched_page_count_ + reused_page_count_;
  const bool has_paused =
      arrival_count - std::exchange(sampled_arrival_count_, arrival_count) < kMaxPauseArrivalCount;
  const bool has_idle_cpu =
      idle_cpu_meter_.MeasureIdleCores() >= context_.options.min_idle_core_count;
  return would_slow_delivery_ = !has_paused && !has_idle_cpu;
}

void CacheFiller::CopyDeferredBatch(PageRange batch, PageReader read_pages) {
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

void CacheFiller::CopyPages(ConstPageSpan pages, std::span<const PageDigest> digests) {
  // When a mostly cached image exceeds the limit, each page added would evict one that this
  // generation is about to use.
  const bool may_evict = reused_page_count_ <= fetched_page_count_ ||
                         image_.GetDataBytes() <= context_.cache.GetLimit();
  cache_.Insert(pages.bytes, digests,
                may_evict ? PageCache::Retention::kEvictOthers : PageCache::Retention::kIfSpace);
}

}  // namespace flockfork
