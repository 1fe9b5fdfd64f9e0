#include "paging/image/received_image.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/status.h"

namespace flockfork {
namespace {

constexpr Duration kReadRetryInterval = 50ms;

}  // namespace

absl::StatusOr<std::unique_ptr<ReceivedImage>> ReceivedImage::Create(proto::ImageLayout layout,
                                                                     uid_t owner_uid,
                                                                     PagerContext& context) {
  std::unique_ptr<ReceivedImage> image(new ReceivedImage(std::move(layout), owner_uid, context));
  const absl::MutexLock lock(&image->mutex_);
  // Clearing a huge page can take milliseconds, for which ff_fork would wait.
  FF_ASSIGN_OR_RETURN(image->early_pages_,
                      SavedPages::CreateInMemory(image->image_, PageSize::kSmall, context));
  return image;
}

ReceivedImage::ReceivedImage(proto::ImageLayout layout, uid_t owner_uid, PagerContext& context)
    : image_(std::move(layout)),
      context_(context),
      cache_handle_(context.cache.OpenHandle(
          context.options.is_reuse_enabled ? std::optional(owner_uid) : std::nullopt)),
      cache_filler_(image_, *cache_handle_, context,
                    [this](PageRange range) { return GetDigests(range); }),
      received_pages_(image_.GetAllPages().page_count) {}

void ReceivedImage::WritePages(PageIndex first_page, std::span<const std::byte> pages,
                               std::span<const PageDigest> digests) {
  const bool is_deferred = cache_filler_.DeferPages(first_page, digests);
  fetched_page_count_ += AcceptPages({first_page, pages});
  if (!is_deferred) cache_filler_.CopyPages({first_page, pages}, digests);
}

bool ReceivedImage::ReadPresentPage(PageIndex page, std::span<std::byte> destination) {
  const Session* session = session_;
  if (session == nullptr) return false;
  const std::optional<PageDigest> digest = session->GetPageDigest(page);
  if (!digest.has_value()) return false;
  const absl::ReaderMutexLock lock(&mutex_);
  bool is_found = ReadSavedPage({page, destination});
  if (!is_found) cache_handle_->Read({&*digest, 1}, destination, {&is_found, 1});
  return is_found || ReadFromClone({page, destination});
}

void ReceivedImage::FillFromCache(PageIndex first_page, std::span<const PageDigest> digests,
                                  std::span<bool> is_filled) {
  for (size_t offset = 0; offset < digests.size(); offset += kBatchPageCount) {
    const auto batch_digests =
        digests.subspan(offset, std::min<size_t>(kBatchPageCount, digests.size() - offset));
    VerifiedBatch batch(first_page + offset, batch_digests);
    context_.counters.cache_mismatches += batch.FillFromCache(*cache_handle_);
    batch.VisitVerifiedRuns([&](ConstPageSpan pages, std::span<const PageDigest> run_digests) {
      cache_filler_.RecordReusedPages(pages.GetRange());
      reused_page_count_ += AcceptPages(pages);
      std::ranges::fill(is_filled.subspan(pages.first_page - first_page, run_digests.size()), true);
    });
  }
  const auto hit_count = static_cast<uint64_t>(std::ranges::count(is_filled, true));
  context_.counters.cache_hits += hit_count;
  context_.counters.cache_misses += digests.size() - hit_count;
}

void ReceivedImage::LoadPages(PageRange batch, absl::FunctionRef<void(ConstPageSpan)> consume) {
  LoadVerifiedPages(batch,
                    [&](ConstPageSpan pages, std::span<const PageDigest>) { consume(pages); });
}

void ReceivedImage::AddHandler(FaultHandler& handler) {
  const absl::MutexLock lock(&mutex_);
  handlers_.push_back(&handler);
  is_first_clone_expected_ = false;
}

void ReceivedImage::RemoveHandler(FaultHandler& handler) {
  const absl::MutexLock lock(&mutex_);
  std::erase(handlers_, &handler);
  if (handlers_.empty()) ++removed_handler_count_;
}

void ReceivedImage::DeliverEarlierPages(FaultHandler& handler, const std::stop_token& stop_token) {
  const PageSet& installed_pages = handler.GetCloneSpace().GetInstalledPages();
  VisitReceivedBatches(
      stop_token,
      [&](PageIndex page) { return !image_.IsFilePage(page) && !installed_pages.Contains(page); },
      [&](ConstPageSpan pages, std::span<const PageDigest>) { handler.DeliverPages(pages); });
  const absl::MutexLock lock(&mutex_);
  early_pages_.reset();
}

void ReceivedImage::SetStandbyCopy(std::unique_ptr<SavedPages> copy) {
  const absl::MutexLock lock(&mutex_);
  standby_copy_.swap(copy);  // The old copy is freed after the lock is released.
  has_save_failed_ = false;
}

void ReceivedImage::SaveEarlierPages(const std::stop_token& stop_token) {
  VisitReceivedBatches(
      stop_token, [&](PageIndex page) { return !image_.IsExcludedFromStandby(page); },
      [&](ConstPageSpan pages, std::span<const PageDigest>) {
        const absl::ReaderMutexLock lock(&mutex_);
        SaveForStandby(pages);
      });
}

absl::Status ReceivedImage::ReadPages(MutablePageSpan destination) {
  const PageRange range = destination.GetRange();
  if (range.GetEnd() > image_.GetAllPages().page_count) {
    return absl::OutOfRangeError(
        absl::StrFormat("pages [%d, %d) exceed the image", range.first_page, range.GetEnd()));
  }
  BlockingRead read(image_, destination);
  const uint64_t initial_removal_count = removed_handler_count_;
  AddRead(read);
  const absl::Cleanup remove_read = [&] { RemoveRead(read); };

  // Intervals are counted instead of elapsed time, so that a pause of this host does not count.
  Duration time_without_progress{};
  absl::Status status;
  for (uint64_t missing_count = UINT64_MAX; status.ok();) {
    RequestMissingPages(range, read);
    const uint64_t earlier_count =
        std::exchange(missing_count, read.WaitForPages(kReadRetryInterval));
    if (missing_count == 0) return absl::OkStatus();
    if (removed_handler_count_ != initial_removal_count) {
      return absl::CancelledError("the clone that read the file has ended");
    }
    time_without_progress =
        missing_count < earlier_count ? Duration{} : time_without_progress + kReadRetryInterval;
    status = source_timeout_.CheckWaitDuration(time_without_progress, [&] {
      return absl::StrFormat("file pages [%d, %d)", range.first_page, range.GetEnd());
    });
  }
  ++context_.counters.source_timeouts;
  return status;
}

uint64_t ReceivedImage::AcceptPages(ConstPageSpan pages) {
  const absl::ReaderMutexLock lock(&mutex_);
  for (FaultHandler* handler : handlers_) handler->DeliverPages(pages);
  for (BlockingRead* read : reads_) read->DeliverPages(pages);
  if (standby_copy_ != nullptr) {
    SaveForStandby(pages);
  } else if (is_first_clone_expected_) {
    SaveForFirstClone(pages);
  }
  const uint64_t new_page_count = received_pages_.Insert(pages.GetRange());
  if (standby_copy_ != nullptr) ShareStandbyBlocks(pages.GetRange());
  return new_page_count;
}

void ReceivedImage::ShareStandbyBlocks(PageRange range) {
  const SavedPages& copy = *standby_copy_;
  VisitBlocks(range, [&](PageRange block) {
    if (session_ == nullptr || received_pages_.Count(block) < image_.CountDataPages(block)) return;
    cache_filler_.ShareBlock(block, [&] { return copy.SpliceDataPages(block); });
  });
}

void ReceivedImage::SaveForFirstClone(ConstPageSpan pages) {
  SavedPages& early_pages = *early_pages_;
  VisitRuns(
      pages.GetRange(), [&](PageIndex page) { return !image_.IsFilePage(page); },
      [&](PageRange run) { early_pages.Insert(pages.Slice(run)).IgnoreError(); });
}

void ReceivedImage::SaveForStandby(ConstPageSpan pages) {
  SavedPages& copy = *standby_copy_;
  VisitRuns(
      pages.GetRange(), [&](PageIndex page) { return !image_.IsExcludedFromStandby(page); },
      [&](PageRange run) {
        const absl::Status status = copy.Insert(pages.Slice(run));
        if (!status.ok() && !has_save_failed_.exchange(true)) {
          spdlog::warn("the standby's copy stays incomplete: {}", status.ToString());
        }
      });
}

bool ReceivedImage::ReadSavedPage(MutablePageSpan destination) const {
  return std::ranges::any_of(
      std::array{standby_copy_.get(), early_pages_.get()}, [&](const SavedPages* pages) {
        return pages != nullptr && pages->ReadPage(destination.first_page, destination.bytes);
      });
}

bool ReceivedImage::ReadFromClone(MutablePageSpan destination) const {
  return std::ranges::any_of(handlers_, [&](const FaultHandler* handler) {
    return handler->ReadInstalledPages(destination);
  });
}

void ReceivedImage::LoadVerifiedPages(PageRange range, VerifiedPageConsumer consume) {
  const std::vector<PageDigest> digests = GetDigests(range);
  VerifiedBatch batch(range.first_page, digests);
  context_.counters.cache_mismatches += batch.FillFromCache(*cache_handle_);
  FillFromSavedPagesAndClones(batch);
  batch.VisitVerifiedRuns(consume);
  VisitRuns(
      range, [&](PageIndex page) { return !batch.IsVerified(page); },
      [&](PageRange run) {
        context_.counters.refetched_pages += run.page_count;
        session_.load()->ForgetPages(run);
      });
}

std::vector<PageDigest> ReceivedImage::GetDigests(PageRange range) const {
  std::vector<PageDigest> digests;
  for (PageIndex page = range.first_page; page < range.GetEnd(); ++page) {
    // No page matches the all-zero digest.
    digests.push_back(session_.load()->GetPageDigest(page).value_or(PageDigest{}));
  }
  return digests;
}

void ReceivedImage::FillFromSavedPagesAndClones(VerifiedBatch& batch) const {
  batch.Fill([&](MutablePageSpan pages, std::span<const PageDigest>, std::span<bool> is_found) {
    const absl::ReaderMutexLock lock(&mutex_);
    // A saved page comes first, because the clone may have modified its own.
    const bool is_read =
        standby_copy_ == nullptr && early_pages_ == nullptr && ReadFromClone(pages);
    for (size_t index = 0; index < is_found.size(); ++index) {
      const MutablePageSpan page = pages.Slice({pages.first_page + index, 1});
      is_found[index] = is_read || ReadSavedPage(page) || ReadFromClone(page);
    }
  });
}

void ReceivedImage::VisitReceivedBatches(const std::stop_token& stop_token,
                                         absl::FunctionRef<bool(PageIndex)> is_needed,
                                         VerifiedPageConsumer consume) {
  // Pages that arrive from now on are delivered by AcceptPages.
  const PageSet earlier_pages = received_pages_;
  VisitBatches(image_.GetAllPages(), [&](PageRange batch) {
    if (stop_token.stop_requested() || earlier_pages.Count(batch) == 0) return;
    VisitRuns(
        batch, [&](PageIndex page) { return earlier_pages.Contains(page) && is_needed(page); },
        [&](PageRange run) { LoadVerifiedPages(run, consume); });
  });
}

void ReceivedImage::AddRead(BlockingRead& read) {
  const absl::MutexLock lock(&mutex_);
  reads_.push_back(&read);
}

void ReceivedImage::RemoveRead(BlockingRead& read) {
  const absl::MutexLock lock(&mutex_);
  std::erase(reads_, &read);
}

void ReceivedImage::RequestMissingPages(PageRange range, BlockingRead& read) {
  VisitBatches(range, [&](PageRange batch) {
    VisitRuns(
        batch, [&](PageIndex page) { return HasReceived(page) && read.IsMissing(page); },
        [&](PageRange run) {
          LoadPages(run, [&](ConstPageSpan pages) { read.DeliverPages(pages); });
        });
  });
  VisitRuns(
      range, [&](PageIndex page) { return read.IsMissing(page); },
      [&](PageRange run) {
        RequestPage(run.first_page);
        PrefetchPages(run);
      });
}

}  // namespace flockfork
