#pragma once

#include <absl/status/statusor.h>
#include <absl/synchronization/mutex.h>

#include <atomic>
#include <filesystem>
#include <memory>
#include <stop_token>
#include <vector>

#include "paging/cache_filler.h"
#include "paging/fault/fault_handler.h"
#include "paging/fault/page_provider.h"
#include "paging/image/blocking_read.h"
#include "paging/image/image_index.h"
#include "paging/image/saved_pages.h"
#include "paging/image/verified_batch.h"
#include "paging/pager_context.h"
#include "transport/transport.h"

namespace flockfork {

// The pages of one generation on a host without the snapshot. Thread-safe.
//
// An arriving page goes straight into the attached clones. A standby saves an unmodified copy, as
// does any host until its first clone has the page, and the reuse cache keeps it. A page that is
// needed again comes from one of those or from a clone's memory, in each case only if it matches
// the server's digest, and otherwise from the network. See journal/page-landing.md.
class ReceivedImage final : public PageSink, public PageProvider {
 public:
  static absl::StatusOr<std::unique_ptr<ReceivedImage>> Create(proto::ImageLayout layout,
                                                               uid_t owner_uid,
                                                               PagerContext& context);

  // Starts the cache's copies first, so that the standby's spare memory follows them.
  ~ReceivedImage() override { cache_filler_.CopySharedPages(); }

  // `session` must stay valid for as long as any method can run.
  void SetSession(Session* session) { session_ = session; }
  bool WaitForServer(Duration timeout) const { return session_.load()->WaitForServer(timeout); }

  // PageSink:
  void WritePages(PageIndex first_page, std::span<const std::byte> pages,
                  std::span<const PageDigest> digests) override;
  bool ReadPresentPage(PageIndex page, std::span<std::byte> destination) override;
  void FillFromCache(PageIndex first_page, std::span<const PageDigest> digests,
                     std::span<bool> is_filled) override;

  // PageProvider:
  bool HasReceived(PageIndex page) const override { return received_pages_.Contains(page); }
  void LoadPages(PageRange batch, absl::FunctionRef<void(ConstPageSpan)> consume) override;
  void RequestPage(PageIndex page) override { session_.load()->RequestPage(page); }
  SourceTimeout& GetSourceTimeout() override { return source_timeout_; }

  void PrefetchPages(PageRange range) { session_.load()->PrefetchPages(range); }

  // `handler` gets every page that arrives between these calls.
  void AddHandler(FaultHandler& handler);
  void RemoveHandler(FaultHandler& handler);

  // Gives `handler` the pages that arrived before AddHandler.
  void DeliverEarlierPages(FaultHandler& handler, const std::stop_token& stop_token);

  // Saves the pages that arrive from now on in `copy`, or none if it is null. SaveEarlierPages adds
  // the others.
  void SetStandbyCopy(std::unique_ptr<SavedPages> copy);
  void SaveEarlierPages(const std::stop_token& stop_token);
  // Whether the standby's copy lacks a received page, because it could not be written.
  bool HasSaveFailed() const { return has_save_failed_; }

  // See Generation.
  absl::Status ReadPages(MutablePageSpan destination);

  const ImageIndex& GetIndex() const { return image_; }
  CacheFiller& GetCacheFiller() { return cache_filler_; }
  bool HasCachedPages() const {
    return context_.options.is_reuse_enabled && !cache_handle_->IsEmpty();
  }
  uint64_t GetFetchedBytes() const { return fetched_page_count_ * kPageSize; }
  uint64_t GetReusedBytes() const { return reused_page_count_ * kPageSize; }

 private:
  ReceivedImage(proto::ImageLayout layout, uid_t owner_uid, PagerContext& context);

  // Returns the number of pages that had not been received before.
  uint64_t AcceptPages(ConstPageSpan pages);

  void SaveForFirstClone(ConstPageSpan pages) ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  void SaveForStandby(ConstPageSpan pages) ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  void ShareStandbyBlocks(PageRange range) ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  bool ReadSavedPage(MutablePageSpan destination) const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  bool ReadFromClone(MutablePageSpan destination) const ABSL_SHARED_LOCKS_REQUIRED(mutex_);

  // Forgets the pages of `range` that have no verified copy.
  void LoadVerifiedPages(PageRange range, VerifiedPageConsumer consume);
  std::vector<PageDigest> GetDigests(PageRange range) const;
  void FillFromSavedPagesAndClones(VerifiedBatch& batch) const;
  void VisitReceivedBatches(const std::stop_token& stop_token,
                            absl::FunctionRef<bool(PageIndex)> is_needed,
                            VerifiedPageConsumer consume);
  void AddRead(BlockingRead& read);
  void RemoveRead(BlockingRead& read);
  void RequestMissingPages(PageRange range, BlockingRead& read);

  const ImageIndex image_;
  PagerContext& context_;
  const std::unique_ptr<PageCache::Handle> cache_handle_;
  CacheFiller cache_filler_;
  std::atomic<Session*> session_ = nullptr;
  SourceTimeout source_timeout_{context_.options.source_timeout};

  // Never cleared: a page can be forgotten while the transport still passes it to WritePages.
  PageSet received_pages_;
  std::atomic<uint64_t> fetched_page_count_ = 0;
  std::atomic<uint64_t> reused_page_count_ = 0;
  std::atomic<uint64_t> removed_handler_count_ = 0;
  std::atomic<bool> has_save_failed_ = false;

  // Shared for the whole delivery of a page, so that a new handler or standby finds each page
  // either in `received_pages_` or delivered to it.
  mutable absl::Mutex mutex_;
  std::vector<FaultHandler*> handlers_ ABSL_GUARDED_BY(mutex_);
  std::vector<BlockingRead*> reads_ ABSL_GUARDED_BY(mutex_);
  std::unique_ptr<SavedPages> standby_copy_ ABSL_GUARDED_BY(mutex_);
  // The pages that arrived before the first clone was attached, until that clone has them.
  std::unique_ptr<SavedPages> early_pages_ ABSL_GUARDED_BY(mutex_);
  bool is_first_clone_expected_ ABSL_GUARDED_BY(mutex_) = true;
};

}  // namespace flockfork
