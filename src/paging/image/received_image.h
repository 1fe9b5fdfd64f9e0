#pragma once

#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <atomic>
#include <memory>
#include <stop_token>
#include <vector>

#include "paging/fault/fault_handler.h"
#include "paging/fault/page_provider.h"
#include "paging/image/blocking_read.h"
#include "paging/image/shared_image.h"
#include "paging/image/stored_file_pages.h"
#include "paging/pager_context.h"
#include "transport/transport.h"

namespace flockfork {

// Connects an open HostImage to one generation's session, and to the processes that wait for its
// pages. Thread-safe.
class ReceivedImage final : public PageSink, public PageProvider, private SharedImage::Listener {
 public:
  ReceivedImage(ImageCache::OpenedImage opened_image, std::shared_ptr<SharedImage> shared_image,
                PagerContext& context);
  ~ReceivedImage() override;

  // Returns SessionConfig::present_ranges.
  std::vector<PageRange> ListLocalRanges() const {
    return shared_image_->GetLocalPages().ListRuns();
  }
  // `session` was opened with `present_ranges`. It must stay valid until DetachSession, after which
  // only the methods of PageSink may run.
  void AttachSession(Session& session, std::span<const PageRange> present_ranges);
  void DetachSession() { shared_image_->RemoveListener(*this); }
  bool WaitForServer(Duration timeout) const { return session_.load()->WaitForServer(timeout); }

  // PageSink:
  void WritePages(PageIndex first_page, std::span<const std::byte> pages,
                  std::span<const PageDigest> digests) override;
  bool ReadPresentPage(PageIndex page, std::span<std::byte> destination) override;
  void FillFromCache(PageIndex first_page, std::span<const PageDigest> digests,
                     std::span<bool> is_filled) override;

  // PageProvider:
  void RequestPage(PageIndex page) override;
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
  // SharedImage::Listener:
  void DeliverPages(PageRange range) override;
  void RefetchPages(PageRange range) override;

  void ForgetEvictedPages(PageRange range);
  void DeliverToHandler(FaultHandler& handler, PageRange range) const;

  void AddRead(BlockingRead& read);
  void RemoveRead(BlockingRead& read);
  void RequestMissingPages(PageRange range, BlockingRead& read, bool is_retry);

  const std::shared_ptr<HostImage> image_;
  const std::vector<std::weak_ptr<HostImage>> source_images_;
  std::shared_ptr<SharedImage> shared_image_;
  PagerContext& context_;
  std::atomic<Session*> session_ = nullptr;
  SourceTimeout source_timeout_{context_.options.source_timeout};
  std::atomic<uint64_t> fetched_page_count_ = 0;
  std::atomic<uint64_t> reused_page_count_ = 0;
  PageSet requested_pages_{GetIndex().GetAllPages().page_count};

  mutable absl::Mutex standby_mutex_;
  bool is_standby_ ABSL_GUARDED_BY(standby_mutex_) = false;
  StoredFilePages stored_file_pages_{GetIndex().GetAllPages().page_count};

  mutable absl::Mutex mutex_;
  std::vector<FaultHandler*> handlers_ ABSL_GUARDED_BY(mutex_);
  std::vector<BlockingRead*> reads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace flockfork
