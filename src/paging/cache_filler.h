#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <span>
#include <stop_token>

#include "paging/image_index.h"
#include "paging/page_cache.h"
#include "paging/pager_context.h"
#include "paging/verified_batch.h"

namespace flockfork {

// Copies the pages that one generation fetches to the cache, without slowing their delivery. All
// but the first are deferred to background threads. See journal/page-reuse.md. Thread-safe.
class CacheFiller {
 public:
  // Passes the verified local copies of a range of at most kBatchPageCount pages to the consumer.
  using PageReader = absl::FunctionRef<void(PageRange, VerifiedPageConsumer)>;

  CacheFiller(const ImageIndex& image, PageCache::Handle& cache, PagerContext& context);

  void HandleFetchedPages(ConstPageSpan pages, std::span<const PageDigest> digests);
  void RecordReusedPages(uint64_t page_count) { reused_page_count_ += page_count; }

  // Runs until it is stopped. Several threads share the work.
  void CopyDeferredPages(PageReader read_pages, const std::stop_token& stop_token);

 private:
  void CopyPages(ConstPageSpan pages, std::span<const PageDigest> digests);
  void CopyDeferredBlock(PageRange block, PageReader read_pages);

  const ImageIndex& image_;
  PageCache::Handle& cache_;
  PagerContext& context_;
  PageSet deferred_pages_;
  std::atomic<uint64_t> next_block_index_ = 0;  // Wraps around the image.
  std::atomic<uint64_t> deferred_page_count_ = 0;
  std::atomic<uint64_t> fetched_page_count_ = 0;
  std::atomic<uint64_t> reused_page_count_ = 0;
};

}  // namespace flockfork
