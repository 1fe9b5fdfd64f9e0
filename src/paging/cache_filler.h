#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "paging/image/image_index.h"
#include "paging/page_cache.h"
#include "paging/page_runs.h"
#include "paging/pager_context.h"

namespace flockfork {

// Adds the pages that one generation fetches to the cache. A copy would double the new memory that
// a cold fork touches, so dense 2 MiB blocks are shared with the clone or the standby's copy until
// that ends. Other pages are copied as they arrive. See journal/shared-blocks.md. Thread-safe.
class CacheFiller {
 public:
  using DigestFinder = std::function<std::vector<PageDigest>(PageRange)>;

  CacheFiller(const ImageIndex& image, PageCache::Handle& cache, PagerContext& context,
              DigestFinder find_digests);

  // Returns false if no page of this image is ever left to ShareBlock.
  bool CanShareBlocks() const;

  // Call it before fetched pages are delivered. Returns whether they are left to ShareBlock;
  // otherwise pass them to CopyPages afterwards.
  bool DeferPages(PageIndex first_page, std::span<const PageDigest> digests);
  void CopyPages(ConstPageSpan pages, std::span<const PageDigest> digests);

  void RecordReusedPages(PageRange range);

  // If the complete `block` has deferred pages, caches what `splice` returns for its data pages.
  // NotFound from `splice` skips this block. After another error all later pages are copied.
  std::weak_ptr<SharedPages> ShareBlock(PageRange block,
                                        absl::FunctionRef<absl::StatusOr<UniqueFd>()> splice);

  // See PageCache::Handle.
  void CopySharedPages() { cache_.CopySharedPages(); }

 private:
  PageCache::Retention SelectRetention() const;

  const ImageIndex& image_;
  PageCache::Handle& cache_;
  PagerContext& context_;
  const DigestFinder find_digests_;
  // Each holds the first pages of blocks.
  PageSet deferred_blocks_;
  PageSet reused_blocks_;
  std::atomic<bool> has_sharing_failed_ = false;
  std::atomic<uint64_t> fetched_page_count_ = 0;
  std::atomic<uint64_t> reused_page_count_ = 0;
};

}  // namespace flockfork
