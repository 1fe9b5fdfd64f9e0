#pragma once

#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <stop_token>
#include <vector>

#include "paging/fault/fault_handler.h"
#include "paging/fault/page_provider.h"
#include "paging/image/blocking_read.h"
#include "paging/image/stored_file_pages.h"
#include "paging/pager_context.h"
#include "transport/runtime/worker_pool.h"
#include "transport/transport.h"

namespace flockfork {

// Connects an open HostImage to the transport and to the processes that wait for its pages.
// Thread-safe.
//
// Pages of memory stay until the image is closed. Served files can exceed the host's memory, so
// their oldest blocks are evicted, unless a standby must keep them.
class ReceivedImage final : public PageSink, public PageProvider {
 public:
  ReceivedImage(ImageCache::OpenedImage opened_image, PagerContext& context);
  ~ReceivedImage() override;

  // `session` must stay valid for as long as any method can run.
  void SetSession(Session* session);
  bool WaitForServer(Duration timeout) const { return session_.load()->WaitForServer(timeout); }

  // PageSink:
  void WritePages(PageIndex first_page, std::span<const std::byte> pages,
                  std::span<const PageDigest> digests) override;
  bool ReadPresentPage(PageIndex page, std::span<std::byte> destination) override;
  void FillFromCache(PageIndex first_page, std::span<const PageDigest> digests,
                     std::span<bool> is_filled) override;

  // PageProvider:
  void RequestPage(PageIndex page) override { session_.load()->RequestPage(page); }
  SourceTimeout& GetSourceTimeout() override { return source_timeout_; }

  void PrefetchPages(PageRange range) { session_.load()->PrefetchPages(range); }

  // `handler` gets every page that arrives between these calls.
  void AddHandler(FaultHandler& handler);
  void RemoveHandler(FaultHandler& handler);

  // Gives `handler` the pages that arrived before AddHandler.
  void DeliverEarlierPages(FaultHandler& handler, const std::stop_token& stop_token) const;

  // A standby keeps the pages of served files too, and fetches those again that it has evicted.
  void SetStandby(bool is_standby);
  bool IsStandby() const;
  // See the methods of Generation.
  void AddReopenedPages(PageRange range, std::shared_ptr<PageSource> source);
  void CopyPagesToFile(std::span<const PageRange> ranges, UniqueFd file);
  bool IsFileCopyComplete() const { return stored_file_pages_.GetPendingPages().GetSize() == 0; }

  // See Generation::ReadPagesUntilStopped.
  absl::Status ReadPages(MutablePageSpan destination, const std::stop_token& stop_token);

  const HostImage& GetHostImage() const { return *image_; }
  const ImageIndex& GetIndex() const { return image_->GetIndex(); }
  bool HasSourceImages() const { return !source_images_.empty(); }
  uint64_t GetFetchedBytes() const { return fetched_page_count_ * kPageSize; }
  uint64_t GetReusedBytes() const { return reused_page_count_ * kPageSize; }

 private:
  void PrepareBlocks(PageRange range);
  void PrepareNextBlocks(PageRange block);
  void PrepareBlock(PageRange block);
  void EvictServedBlocks(PageRange new_block, bool has_room);
  void ForgetEvictedPages(PageRange range);
  void DeliverPages(PageRange range);
  void DeliverToHandler(FaultHandler& handler, PageRange range) const;

  void AddRead(BlockingRead& read);
  void RemoveRead(BlockingRead& read);
  void RequestMissingPages(PageRange range, BlockingRead& read, bool is_retry);

  const std::shared_ptr<HostImage> image_;
  const std::vector<std::weak_ptr<HostImage>> source_images_;
  PagerContext& context_;
  std::atomic<Session*> session_ = nullptr;
  SourceTimeout source_timeout_{context_.options.source_timeout};
  std::atomic<uint64_t> fetched_page_count_ = 0;
  std::atomic<uint64_t> reused_page_count_;
  // These three hold the first pages of blocks.
  PageSet prepared_blocks_;
  PageSet swept_blocks_;
  PageSet expected_blocks_;
  std::array<std::atomic<PageIndex>, 16> recent_block_ends_{};  // Of the last swept blocks.
  std::unique_ptr<WorkerPool> preparation_pool_;

  mutable absl::Mutex eviction_mutex_;
  bool is_standby_ ABSL_GUARDED_BY(eviction_mutex_) = false;
  std::deque<PageRange> served_blocks_ ABSL_GUARDED_BY(eviction_mutex_);  // Oldest first.
  // Never cleared: a page can be forgotten while the transport still passes it to WritePages.
  PageSet evicted_pages_;
  StoredFilePages stored_file_pages_{GetIndex().GetAllPages().page_count};

  mutable absl::Mutex mutex_;
  std::vector<FaultHandler*> handlers_ ABSL_GUARDED_BY(mutex_);
  std::vector<BlockingRead*> reads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
