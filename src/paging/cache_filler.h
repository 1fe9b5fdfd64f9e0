#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <span>
#include <stop_token>

#include "paging/idle_cpu_meter.h"
#include "paging/image_index.h"
#include "paging/page_cache.h"
#include "paging/pager_context.h"
#include "paging/verified_batch.h"

namespace flockfork {

// Copies the pages that one generation fetches to the cache, without slowing their delivery: at
// once while a core is idle, and otherwise when delivery pauses. See journal/page-reuse.md.
// Thread-safe.
class CacheFiller {
 public:
  // Passes the verified local copies of a range of at most kBatchPageCount pages to the consumer.
  using PageReader = absl::FunctionRef<void(PageRange, VerifiedPageConsumer)>;

  CacheFiller(const ImageIndex& image, PageCache::Handle& cache, PagerContext& context);

  void HandleFetchedPages(ConstPageSpan pages, std::span<const PageDigest> digests);
  void RecordReusedPages(uint64_t page_count) { reused_page_count_ += page_count; }

  // Copies the deferred pages whenever delivery pauses. Runs until it is stopped.
  void CopyDeferredPages(PageReader read_pages, const std::stop_token& stop_token);

 private:
  bool ShouldCopyNow();
  void CopyPages(ConstPageSpan pages, std::span<const PageDigest> digests);
  void CopyDeferredBatch(PageRange batch, PageReader read_pages);
  uint64_t GetArrivalCount() const { return fetched_page_count_ + reused_page_count_; }

  const ImageIndex& image_;
  PageCache::Handle& cache_;
  PagerContext& context_;
  PageSet deferred_pages_;
  std::atomic<uint64_t> deferred_page_count_ = 0;
  IdleCpuMeter idle_cpu_meter_;
  std::atomic<uint64_t> fetched_page_count_ = 0;
  std::atomic<uint64_t> reused_page_count_ = 0;
};

}  // namespace flockfork
